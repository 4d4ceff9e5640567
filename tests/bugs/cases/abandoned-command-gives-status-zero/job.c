// job GATE GATE COMMAND...: reads a byte of each command. It closes four after the first gate, and the rest after the second.
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static void await(const char *sign, const char *gate) {
  close(creat(sign, 0600));
  while (access(gate, F_OK)) usleep(20000);
}

int main(int argc, char **argv) {
  FILE *from[argc];
  signal(SIGPIPE, SIG_DFL);
  for (int i = 3; i < argc; i++) fgetc(from[i] = popen(argv[i], "r"));
  await("ready", argv[1]);
  for (int i = 3; i < argc; i++) {
    if (i == 7) await("closed", argv[2]);
    printf("%d\n", pclose(from[i]));
  }
}
