// Reserves 24 TiB of addresses, in arenas of so many GiB, and says how many GiB it got.
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>

int main(int argc, char **argv) {
  long each = atol(argv[1]), got = 0;
  while (got < 24 << 10 && mmap(0, each << 30, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0) != MAP_FAILED) got += each;
  printf("%ld\n", got);
}
