// Its threads compute a batch of 128 MiB, and then it runs a short command, until there is a file named `end`.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { THREADS = 3, WORDS = (128 << 20) / 8 / THREADS };
static unsigned long batch;
static pthread_barrier_t barrier;

static unsigned long word(unsigned long batch, unsigned long i) {
  unsigned long x = batch * (i + 1) * 0x9e3779b97f4a7c15;
  return (x ^ x >> 29) * 0xbf58476d1ce4e5b9;
}

static void *work(void *number) {
  unsigned long *part = calloc(WORDS, 8);
  for (unsigned long now = 1;; now++) {
    pthread_barrier_wait(&barrier);
    for (long i = 0; i < WORDS; i++) {
      if (part[i] != word(now - 1, i)) puts("wrong"), exit(1);
      part[i] = word(now, i);
    }
    pthread_barrier_wait(&barrier);
  }
}

int main(int argc, char **argv) {
  pthread_t thread;
  pthread_barrier_init(&barrier, 0, THREADS + 1);
  for (long i = 0; i < THREADS; i++) pthread_create(&thread, 0, work, (void *)i);
  while (access("end", F_OK)) {
    pthread_barrier_wait(&barrier);
    pthread_barrier_wait(&barrier);
    usleep(800000);
    fprintf(stderr, "batch %lu\n", ++batch);
    if (argc > 1) system(argv[1]);
    else sleep(4);
  }
  puts("right");
}
