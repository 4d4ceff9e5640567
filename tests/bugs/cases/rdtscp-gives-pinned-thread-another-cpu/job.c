#define _GNU_SOURCE
#include <sched.h>
#include <stdio.h>
#include <x86intrin.h>

int main(void) {
  cpu_set_t all, one;
  int wrong = 0;
  sched_getaffinity(0, sizeof all, &all);
  for (int cpu = 0; cpu < CPU_SETSIZE; cpu++) {
    if (!CPU_ISSET(cpu, &all)) continue;
    CPU_ZERO(&one);
    CPU_SET(cpu, &one);
    sched_setaffinity(0, sizeof one, &one);
    unsigned found;
    __rdtscp(&found);
    wrong += found % 4096 != cpu;
  }
  printf("%d\n", wrong);
}
