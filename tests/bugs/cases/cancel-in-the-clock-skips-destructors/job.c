#define _GNU_SOURCE
#include <poll.h>
#include <pthread.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>

static volatile int is_held, control;

static void release(int *guard) { is_held = 0; }

static void poll_clock(void) {
  struct timespec now;
  for (is_held = 1;;)
    if (!control) clock_gettime(CLOCK_MONOTONIC, &now);
}

static void (*volatile step)(void) = poll_clock;

static void *work(void *unused) {
  int guard __attribute__((cleanup(release)));
  pthread_setcanceltype(PTHREAD_CANCEL_ASYNCHRONOUS, NULL);
  step();
  return NULL;
}

int main(int argc, char **argv) {
  int skipped = 0;
  control = argc > 1;
  for (int i = 0; i < 100; i++) {
    pthread_t thread;
    is_held = 0;
    pthread_create(&thread, NULL, work, NULL);
    while (!is_held) usleep(1000);
    pthread_cancel(thread);
    pthread_join(thread, NULL);
    skipped += is_held;
  }
  printf("%d of 100 clean-ups were skipped\n", skipped);
}
