// Reads the counter for three seconds. It must never go back, and must run as fast in the last as in the first.
#include <stdio.h>
#include <time.h>
#include <x86intrin.h>

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

int main(void) {
  unsigned long last = 0, ticks[4];
  double times[4];
  for (int count = 0; count < 4;) {
    double time = now();
    unsigned long next = __rdtsc();
    if (next < last) return printf("the counter went back by %lu\n", last - next), 0;
    last = next;
    if (now() - time < .001 && (!count || time > times[count - 1] + 1)) times[count] = time, ticks[count++] = next;
  }
  double ratio = (ticks[3] - ticks[2]) / (times[3] - times[2]) / ((ticks[1] - ticks[0]) / (times[1] - times[0]));
  puts(ratio > .99 && ratio < 1.01 ? "right" : "the counter changed its speed");
}
