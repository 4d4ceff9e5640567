// guest THREADS NEXT END: until the file NEXT exists, threads compute and take turns at a lock, under which
// they make a system call. Then each computes alone and shares nothing, until the file END exists.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static struct __attribute__((aligned(4096))) { pthread_mutex_t lock; long turns; } shared;
static pthread_barrier_t barrier;
static char **args;
static void compute(long steps) { for (volatile long i = 0; i < steps; i++); }
static void *run(void *unused) {
  for (int is_over = 0; !is_over; compute(200000)) {
    pthread_mutex_lock(&shared.lock);
    is_over = !access(args[2], F_OK);
    compute(400000);
    if (++shared.turns == 1000) fputs("taking turns\n", stderr);
    pthread_mutex_unlock(&shared.lock);
  }
  if (pthread_barrier_wait(&barrier)) fputs("computing\n", stderr);
  while (access(args[3], F_OK)) compute(100000000);
  return 0;
}
int main(int argc, char **argv) {
  int count = atoi(argv[1]);
  pthread_t threads[count];
  args = argv;
  pthread_barrier_init(&barrier, 0, count);
  for (int i = 0; i < count; i++) pthread_create(threads + i, 0, run, 0);
  for (int i = 0; i < count; i++) pthread_join(threads[i], 0);
}
