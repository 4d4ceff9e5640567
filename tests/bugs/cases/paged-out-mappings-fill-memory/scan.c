#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
enum { SIZE = 12 << 20 };
int main(void) {
  for (int i = 0; i < 16; i++) {
    volatile char *part = mmap(0, SIZE, PROT_READ, MAP_SHARED, open("part", O_RDONLY), 0);
    for (int at = 0; at < SIZE; at += 4096)
      if (part[at] != 'A') return 1;
    madvise((char *)part, SIZE, MADV_PAGEOUT);
  }
  puts("done");
}
