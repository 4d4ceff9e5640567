#define _GNU_SOURCE
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static volatile long ticks;

static void tick(int number) { ticks++; }

static void *idle(void *unused) {
  for (;;) pause();
}

static void *work(void *unused) {
  fclose(fopen("begun", "w"));
  usleep(500000);
  ualarm(250, 250);
  for (volatile long i = 0; i < 300000000; i++);
  exit(0);
}

int main(int argc, char **argv) {
  pthread_t thread;
  signal(SIGALRM, tick);
  for (int i = 0; i < 1024; i++)
    if (pthread_create(&thread, NULL, i < 1023 ? idle : work, NULL)) return 1;
  if (argc == 1) pthread_exit(NULL);
  idle(NULL);
}
