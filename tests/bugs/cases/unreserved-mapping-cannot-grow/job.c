#define _GNU_SOURCE
#include <stdio.h>
#include <sys/mman.h>

int main(void) {
  void *start = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  puts(mremap(start, 4096, 1L << 40, MREMAP_MAYMOVE) == MAP_FAILED ? "it could not grow to 1 TiB" : "grown");
}
