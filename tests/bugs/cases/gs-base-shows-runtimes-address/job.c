// Threads count in one array, and look at their GS base.
#include <immintrin.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

static volatile long counts[512] __attribute__((aligned(4096)));
static volatile int stop[1024] __attribute__((aligned(4096)));

static void *work(void *number) {
  long base = 0;
  while (!stop[0]) {
    counts[(long)number * 8]++;
    for (volatile int i = 0; i < 200; i++) {}
    base |= _readgsbase_u64();
  }
  return (void *)base;
}

int main(void) {
  pthread_t thread[2];
  int wrong = 0;
  for (long i = 0; i < 2; i++) pthread_create(&thread[i], 0, work, (void *)i);
  sleep(4);
  stop[0] = 1;
  for (int i = 0; i < 2; i++) {
    void *base;
    pthread_join(thread[i], &base);
    wrong += base != 0;
  }
  printf("%d", wrong);
}
