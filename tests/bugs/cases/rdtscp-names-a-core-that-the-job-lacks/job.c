// Counts in one slot for each core, which it finds by rdtscp, or with an argument by sched_getcpu.
#define _GNU_SOURCE
#include <pthread.h>
#include <sched.h>
#include <stdio.h>
#include <sys/sysinfo.h>
#include <x86intrin.h>

static long slots[4096];

static void *count(void *asks_libc) {
  for (int i = 0; i < 1000; i++) {
    unsigned core;
    if (asks_libc) core = sched_getcpu(); else __rdtscp(&core);
    __sync_fetch_and_add(&slots[core & 4095], 1);
  }
  return 0;
}

int main(int argc, char **argv) {
  pthread_t threads[4];
  long sum = 0;
  for (int i = 0; i < 4; i++) pthread_create(threads + i, 0, count, argv[1]);
  for (int i = 0; i < 4; i++) pthread_join(threads[i], 0);
  for (int core = 0; core < get_nprocs_conf(); core++) sum += slots[core];
  printf("%ld\n", sum);
}
