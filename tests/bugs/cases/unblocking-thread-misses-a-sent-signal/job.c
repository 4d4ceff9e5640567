// job main|other SECONDS: every thread blocks SIGUSR1. One sends it to the process, and then tells another
// through memory to unblock it. Prints how often no handler had run by the end of that, and the rounds.
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

enum { TAKERS = 8 };
static _Alignas(4096) _Atomic long ready, sent, done, handled, missed;
static sigset_t usr1;
static int seconds;

static void handle(int signal) { handled++; }

static void *take(void *first) {
  for (long round = (long)first;; round += TAKERS) {
    while (done != round - 1) usleep(500);
    // It learns that none is pending.
    pthread_sigmask(SIG_UNBLOCK, &usr1, 0);
    pthread_sigmask(SIG_BLOCK, &usr1, 0);
    ready = round;
    while (sent != round) usleep(500);
    pthread_sigmask(SIG_UNBLOCK, &usr1, 0);
    missed += handled != round;
    while (handled != round) usleep(100);
    pthread_sigmask(SIG_BLOCK, &usr1, 0);
    done = round;
  }
}

static void *send_all(void *unused) {
  for (time_t end = time(0) + seconds; sent < 10 || time(0) < end;) {
    do usleep(30000); while (ready == sent);
    kill(getpid(), SIGUSR1);
    for (sent++; done != sent;) usleep(100);
  }
  printf("%ld %ld\n", missed, sent);
  exit(0);
}

int main(int argc, char **argv) {
  pthread_t thread;
  seconds = atoi(argv[2]);
  signal(SIGUSR1, handle);
  sigaddset(&usr1, SIGUSR1);
  pthread_sigmask(SIG_BLOCK, &usr1, 0);
  for (long i = 1; i <= TAKERS; i++) pthread_create(&thread, 0, take, (void *)i);
  fclose(fopen("started", "w"));
  if (*argv[1] == 'm') send_all(0);
  pthread_create(&thread, 0, send_all, 0);
  for (;;) pause();
}
