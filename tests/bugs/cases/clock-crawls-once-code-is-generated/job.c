// Reads the clock often. With an argument it first maps a page for code, as any JIT does. Prints the milliseconds.
#include <stdio.h>
#include <sys/mman.h>
#include <time.h>
int main(int argc, char **argv) {
  if (argc > 1) mmap(0, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  struct timespec a, b;
  clock_gettime(CLOCK_MONOTONIC, &a);
  for (int i = 0; i < 300000; i++) clock_gettime(CLOCK_MONOTONIC, &b);
  printf("%ld\n", (b.tv_sec - a.tv_sec) * 1000 + (b.tv_nsec - a.tv_nsec) / 1000000);
}
