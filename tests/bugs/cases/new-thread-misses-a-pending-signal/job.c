#define _GNU_SOURCE
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static volatile int count;
static int control;
static sigset_t set;

static void note(int number) { count++; }

static void *work(void *unused) {
  sigset_t pending;
  if (control) sigpending(&pending);
  pthread_sigmask(SIG_UNBLOCK, &set, NULL);
  return NULL;
}

int main(int argc, char **argv) {
  control = argc > 1;
  signal(SIGUSR1, note);
  sigaddset(&set, SIGUSR1);
  sigprocmask(SIG_BLOCK, &set, NULL);
  for (int i = 0; i < 2000; i++) {
    pthread_t worker;
    kill(getpid(), SIGUSR1);
    pthread_create(&worker, NULL, work, NULL);
    pthread_join(worker, NULL);
  }
  printf("%d of 2000 signals were handled\n", count);
}
