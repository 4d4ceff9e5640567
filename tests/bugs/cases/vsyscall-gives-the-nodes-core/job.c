#define _GNU_SOURCE
#include <sched.h>
#include <stdio.h>
int main(void) {
  cpu_set_t all, one;
  sched_getaffinity(0, sizeof all, &all);
  unsigned wrong = 0;
  for (unsigned core = 0, told; core < CPU_SETSIZE; core++) {
    if (!CPU_ISSET(core, &all)) continue;
    CPU_ZERO(&one);
    CPU_SET(core, &one);
    sched_setaffinity(0, sizeof one, &one);
    ((long (*)())0xffffffffff600800)(&told, 0, 0);
    wrong += told != core;
  }
  printf("%u", wrong);
}
