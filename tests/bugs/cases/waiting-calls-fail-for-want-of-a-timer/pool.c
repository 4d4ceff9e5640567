// pool THREADS: each waits in a blocking read of one pipe, until its other end is closed. Prints how many reads failed with EAGAIN.
// pool timers COUNT: is another process of the user's, which has so many timers.
#include <errno.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static int tasks[2];
static pthread_barrier_t all;

static void *serve(void *unused) {
  char task;
  pthread_barrier_wait(&all);
  return (void *)(long)(read(tasks[0], &task, 1) < 0 && errno == EAGAIN);
}

int main(int argc, char **argv) {
  int count = atoi(argv[argc - 1]);
  if (argc > 2) {
    for (timer_t timer; count--;) if (timer_create(CLOCK_MONOTONIC, 0, &timer)) return 2;
    fclose(fopen("ready", "w"));
    return sleep(120);
  }
  pthread_t threads[count];
  pthread_barrier_init(&all, 0, count + 1);
  if (pipe(tasks)) return 2;
  for (int i = 0; i < count; i++) if (pthread_create(threads + i, 0, serve, 0)) return 3;
  pthread_barrier_wait(&all);
  sleep(3);
  close(tasks[1]);
  long failed = 0;
  for (int i = 0; i < count; i++) { void *one; pthread_join(threads[i], &one); failed += (long)one; }
  printf("%ld\n", failed);
}
