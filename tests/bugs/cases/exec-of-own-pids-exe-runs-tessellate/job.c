#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

int main(int argc, char **argv) {
  if (argc > 1 && !strcmp(argv[1], "--version")) return puts("job 1.0") < 0;
  char path[40] = "/proc/self/exe";
  if (argc == 1) sprintf(path, "/proc/%d/exe", getpid());
  if (!fork()) {
    execl(path, argv[0], "--version", NULL);
    _exit(1);
  }
  int status;
  wait(&status);
  return status != 0;
}
