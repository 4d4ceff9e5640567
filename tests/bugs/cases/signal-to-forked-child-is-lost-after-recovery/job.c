// Forks one child that waits for a signal, and one that starts a program once argv[1] exists.
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>
int main(int argc, char **argv) {
  pid_t idle = fork();
  if (!idle) for (;;) pause();
  pid_t starter = fork();
  if (!starter) {
    char command[99];
    while (access(argv[1], F_OK)) usleep(20000);
    sprintf(command, "test $$ = %d", getpid());
    execl("/bin/sh", "sh", "-c", command, NULL);
  }
  fprintf(stderr, "child %d\n", idle);
  int first, second;
  waitpid(idle, &first, 0), waitpid(starter, &second, 0);
  printf("signal %d, same pid %d\n", WTERMSIG(first), second == 0);
}
