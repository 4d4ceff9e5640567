// Works until there is a file `go`, and then tells its parent by a signal.
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char **argv) {
  int parent = getppid();
  fputs("ready\n", stderr);
  while (access(argv[1], F_OK)) usleep(20000);
  printf("%d %d\n", parent, getppid());
  return kill(getppid(), SIGUSR1);
}
