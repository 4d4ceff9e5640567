#define _GNU_SOURCE
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

static volatile int count;

static void note(int number) { count++; }

static int member(void) {
  signal(SIGRTMIN, note);
  write(9, "r", 1);
  for (int i = 0; i < 20; i++) usleep(50000);
  return count;
}

int main(int argc, char **argv) {
  if (argc > 2) return member();
  int ready[2], status;
  pid_t all[3] = {0};
  char byte;
  pipe(ready);
  dup2(ready[1], 9);
  for (int i = 0; i < 3; i++) {
    if (!(all[i] = fork())) {
      setpgid(0, all[0]);
      if (i < 2) execl(argv[0], argv[0], "a", "member", NULL);
      _exit(member());
    }
    read(ready[0], &byte, 1);
  }
  if (argc == 1) kill(-all[0], SIGRTMIN);
  for (int i = 0; i < 3 && argc > 1; i++) kill(all[i], SIGRTMIN);
  printf("the members count");
  for (int i = 0; i < 3; i++) {
    waitpid(all[i], &status, 0);
    printf(" %d", WEXITSTATUS(status));
  }
  puts("");
}
