#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

static void meet(const char *name) {
  fprintf(stderr, "%s\n", name);
  while (access(name, F_OK)) usleep(50000);
}

int main(void) {
  int status;
  meet("before");
  if (!fork()) meet("after"), _exit(7);
  wait(&status);
  printf("%d\n", WEXITSTATUS(status));
}
