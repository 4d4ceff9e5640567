#define _GNU_SOURCE
#include <sched.h>
#include <stdio.h>
#include <x86intrin.h>

int main(int argc, char **argv) {
  cpu_set_t all, one;
  int wrong = 0;
  sched_getaffinity(0, sizeof all, &all);
  for (int cpu = 0; cpu < CPU_SETSIZE; cpu++) {
    if (!CPU_ISSET(cpu, &all)) continue;
    CPU_ZERO(&one);
    CPU_SET(cpu, &one);
    sched_setaffinity(0, sizeof one, argc > 1 ? &one : &all);
    wrong += _rdpid_u32() % 4096 != cpu;
  }
  printf("%d\n", wrong);
}
