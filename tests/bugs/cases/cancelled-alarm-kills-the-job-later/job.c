#define _GNU_SOURCE
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static sigset_t set;

static void late(int number) {}

static void *work(void *unused) {
  pthread_sigmask(SIG_UNBLOCK, &set, NULL);
  for (int i = 0; i < 4000; i++) {
    signal(SIGALRM, late);
    ualarm(1 + i % 400, 0);
    usleep(100);
    alarm(0);
    signal(SIGALRM, SIG_DFL);
  }
  exit(0);
}

int main(int argc, char **argv) {
  pthread_t worker;
  sigaddset(&set, SIGALRM);
  sigprocmask(SIG_BLOCK, &set, NULL);
  if (argc > 1) work(NULL);
  pthread_create(&worker, NULL, work, NULL);
  pthread_join(worker, NULL);
}
