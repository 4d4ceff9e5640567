// Narrows its view of some shared memory, and widens it again.
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>

enum { SIZE = 1 << 20 };

int main(int argc, char **argv) {
  size_t narrow = argc > 1 ? SIZE : SIZE / 2;
  char *view = memset(mmap(0, SIZE, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0), 7, SIZE);
  if (mremap(view, SIZE, narrow, 0) == MAP_FAILED) return 2;
  if ((view = mremap(view, narrow, SIZE, MREMAP_MAYMOVE)) == MAP_FAILED) return 2;
  printf("%d\n", view[SIZE - 1]);
}
