// Fills a table with hashes, in a heap that is mapped to read, write and run. It runs no code there.
#include <stdio.h>
#include <sys/mman.h>
int main(int argc, char **argv) {
  long len = 900L << 20;
  unsigned long x = 88172645463325252, *table =
    mmap(0, len, PROT_READ | PROT_WRITE | (argc > 1 ? PROT_EXEC : 0), MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  for (long i = 0; i < len / 8; i++) x ^= x << 13, x ^= x >> 7, x ^= x << 17, table[i] = x;
  puts("done");
}
