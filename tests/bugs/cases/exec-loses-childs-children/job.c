#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>
int main(int argc, char **argv) {
  int status = 0;
  if (argc > 1) return wait(&status), printf("%d\n", status >> 8), 0;
  if (!fork()) {
    if (!fork()) usleep(300000), _exit(7);
    execl(argv[0], argv[0], "wait", NULL);
  }
  wait(0);
}
