#define _GNU_SOURCE
#include <pthread.h>
#include <sched.h>
#include <stdio.h>
enum { EACH = 300000000 };
static long count;

static void *work(void *unused) {
  for (int i = 0; i < EACH; i++) asm volatile("incq %0" : "+m"(count));
  return 0;
}

int main(void) {
  cpu_set_t one = {0};
  CPU_SET(sched_getcpu(), &one);
  sched_setaffinity(0, sizeof one, &one);
  pthread_t other;
  pthread_create(&other, 0, work, 0);
  work(0);
  pthread_join(other, 0);
  printf("%ld", 2L * EACH - count);
}
