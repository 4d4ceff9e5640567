#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char **argv) {
  FILE *in = popen("seq 1000000 && touch done", "r");
  fgetc(in);
  close(creat("ready", 0600));
  while (access(argv[1], F_OK)) usleep(20000);
  printf("%d\n", pclose(in));
}
