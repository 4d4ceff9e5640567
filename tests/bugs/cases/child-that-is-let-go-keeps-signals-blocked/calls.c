#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ptrace.h>
#include <sys/wait.h>
#include <unistd.h>

static int is_reading(int pid) {
  char name[64], text[512] = "";
  sprintf(name, "/proc/%d/wchan", pid);
  FILE *file = fopen(name, "r");
  fgets(text, sizeof text, file), fclose(file);
  return strstr(text, "pipe_") != 0;
}

// Not every kernel says where a process waits.
static void await_reading(int pid) {
  for (int i = 0; i < 200 && !is_reading(pid); i++) usleep(10000);
}

int main(int argc, char **argv) {
  if (argc == 2) return system(argv[1]) != 0;
  int ends[2], status;
  char byte;
  sigset_t mask;
  sigemptyset(&mask), sigprocmask(SIG_SETMASK, &mask, 0), pipe(ends);
  if (!fork()) {
    await_reading(getppid());
    if (!strcmp(argv[1], "debugger")) _exit(ptrace(PTRACE_TRACEME, 0, 0, 0) != 0);
    execl(argv[2], argv[2], NULL), _exit(1);
  }
  close(ends[1]);
  int count = read(ends[0], &byte, 1);
  wait(&status), sigprocmask(SIG_BLOCK, 0, &mask);
  printf("%d %d %d\n", count, status, sigismember(&mask, SIGCHLD));
}
