#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

int main(void) {
  int status;
  if (!fork()) {
    usleep(1500000);
    fprintf(stderr, "child %d\n", getpid());
    while (access("go", F_OK)) usleep(50000);
    _exit(0);
  }
  while (access("go", F_OK)) usleep(50000);
  wait(&status);
  if (status) return fprintf(stderr, "the child's status is %d\n", status), 3;
  puts("done");
}
