// bins THREADS ROUNDS [own]: in each round a team puts 40 MiB of blocks in bins, and the next team frees them. Prints its peak in MiB.
// With `own`, each thread frees the blocks that it has made.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>

enum { BINS = 4096, BLOCKS = 25600 };
static struct { pthread_mutex_t lock; void **top; } bins[BINS];
static pthread_barrier_t all;
static long threads, rounds, is_own;

static void empty(long me) {
  for (long at = me; at < BINS; at += threads)
    for (void **block; (block = bins[at].top); free(block)) bins[at].top = *block;
}

static void *fill(void *me) {
  unsigned seed = (long)me * 7919 + rounds;
  for (long i = 0; i < BLOCKS / threads; i++) {
    long size = 16 << rand_r(&seed) % 10, at = is_own ? (long)me : rand_r(&seed) % BINS;
    void **block = memset(malloc(size), 1, size);
    pthread_mutex_lock(&bins[at].lock);
    *block = bins[at].top, bins[at].top = block;
    pthread_mutex_unlock(&bins[at].lock);
  }
  pthread_barrier_wait(&all);
  if (is_own) empty((long)me);
  return 0;
}

static void *drain(void *me) {
  empty((long)me);
  pthread_barrier_wait(&all);
  return 0;
}

static void in_team(void *(*work)(void *)) {
  pthread_t team[threads];
  for (long i = 0; i < threads; i++) if (pthread_create(team + i, 0, work, (void *)i)) exit(2);
  for (long i = 0; i < threads; i++) pthread_join(team[i], 0);
}

int main(int argc, char **argv) {
  threads = atol(argv[1]), is_own = argc > 3;
  pthread_barrier_init(&all, 0, threads);
  for (rounds = atol(argv[2]); rounds > 0; rounds--) in_team(fill), in_team(drain);
  struct rusage usage;
  getrusage(RUSAGE_SELF, &usage);
  printf("%ld\n", usage.ru_maxrss >> 10);
}
