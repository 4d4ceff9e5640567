#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

static volatile int count;

static void note(int signal) { count++; }

int main(void) {
  int all[3], status;
  for (int i = 0; i < 3; i++) {
    if ((all[i] = fork())) continue;
    if (i == 0) setpgid(0, 0);
    if (i < 2) execlp("sleep", "sleep", "20", NULL);
    _exit(sleep(20));
  }
  while (getpgid(all[0]) == getpgrp()) usleep(1000);
  if (getpgid(all[0]) == all[0]) killpg(all[0], SIGKILL);
  signal(SIGTERM, note);
  kill(0, SIGTERM);
  printf("%d signal, and the statuses", count);
  for (int i = 0; i < 3; i++) {
    waitpid(all[i], &status, 0);
    printf(" %d", status);
  }
  puts("");
}
