#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static volatile long ticks;

static void tick(int number) { ticks++; }

static void *idle(void *unused) {
  for (;;) pause();
}

int main(int argc, char **argv) {
  pthread_t thread;
  for (int i = 0; i < 1024 && argc == 1; i++)
    if (pthread_create(&thread, NULL, idle, NULL)) return 1;
  signal(SIGALRM, tick);
  fclose(fopen("begun", "w"));
  ualarm(2000, 2000);
  for (volatile long i = 0; i < 300000000; i++);
  return 0;
}
