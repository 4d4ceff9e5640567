// batches: starts four commands, each of which prints 500 batches of 1,000 lines, with one write for each.
#include <spawn.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

int main(int argc, char **argv) {
  static char text[65536];
  if (argc == 1) {
    char *names[] = {"a", "b", "c", "d"};
    for (int i = 0, pid; i < 4; i++) if (posix_spawn(&pid, argv[0], 0, 0, (char *[]){argv[0], names[i], 0}, 0)) return 1;
    for (int status; wait(&status) > 0;) if (status) return 1;
    return 0;
  }
  for (int batch = 0; batch < 500; batch++) {
    int len = 0;
    for (int i = batch * 1000; i < batch * 1000 + 1000; i++) len += sprintf(text + len, "read %s%d maps at %d\n", argv[1], i, i * 7);
    if (write(1, text, len) != len) return 1;
  }
}
