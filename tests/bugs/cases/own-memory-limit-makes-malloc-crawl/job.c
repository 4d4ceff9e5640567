// Two threads each take and free a buffer of 1 MiB, over and over. Prints the milliseconds.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <time.h>
void *work(void *_) {
  for (int i = 0; i < 200000; i++) { char *volatile p = malloc(1 << 20); p[0] = 1; free(p); }
  return 0;
}
int main(int argc, char **argv) {
  if (argc > 1 && setrlimit(RLIMIT_AS, &(struct rlimit){250L << 30, 250L << 30})) return 1;
  struct timespec a, b; pthread_t t[2];
  clock_gettime(CLOCK_MONOTONIC, &a);
  for (int i = 0; i < 2; i++) pthread_create(t + i, 0, work, 0);
  for (int i = 0; i < 2; i++) pthread_join(t[i], 0);
  clock_gettime(CLOCK_MONOTONIC, &b);
  printf("%ld\n", (b.tv_sec - a.tv_sec) * 1000 + (b.tv_nsec - a.tv_nsec) / 1000000);
}
