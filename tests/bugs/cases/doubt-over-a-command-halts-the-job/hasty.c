// For the thread that withholds a command's end, a minute passes at each look at the clock.
#define _GNU_SOURCE
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *now) {
  static __thread long ahead;
  char name[16] = "";
  prctl(PR_GET_NAME, name);
  int result = syscall(SYS_clock_gettime, clock, now);
  if (clock == CLOCK_MONOTONIC && !strcmp(name, "origin-ahead")) now->tv_sec += ahead += 60;
  return result;
}
