#define _GNU_SOURCE
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>

static void tick(int number) {}

static void *idle(void *unused) {
  for (;;) pause();
}

int main(int argc, char **argv) {
  if (argc > 2) return puts("done") < 0;
  pthread_t thread;
  timer_t timer;
  struct itimerspec every = {{0, 500000}, {0, 500000}};
  for (int i = 0; i < 8; i++) pthread_create(&thread, NULL, idle, NULL);
  signal(SIGALRM, tick);
  timer_create(CLOCK_MONOTONIC, NULL, &timer);
  timer_settime(timer, 0, &every, NULL);
  if (argc > 1) timer_delete(timer);
  execl(argv[0], argv[0], "second", "stage", NULL);
  return 1;
}
