// Has a table in a memfd, with a private view. It stores to it once through a shared view, which it unmaps.
// Then it reads records from a file, and looks each up in the table. Says how many it did in 40 s.
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { SIZE = 16 << 20, RECORDS = 5000, LOOKS = 200 };

int main(int argc, char **argv) {
  int fd = memfd_create("table", 0), done = 0;
  char record = 1;
  if (ftruncate(fd, SIZE)) return 2;
  volatile char *table = mmap(0, SIZE, PROT_READ, MAP_PRIVATE, fd, 0);
  volatile char *shared = mmap(0, SIZE, PROT_READ | PROT_WRITE, argc > 2 ? MAP_PRIVATE : MAP_SHARED, fd, 0);
  if (table[0]) return 2;
  if (argc > 2) pwrite(fd, &record, 1, 0);
  else shared[0] = 1;
  if (table[0] != 1) return 2;
  munmap((char *)shared, SIZE);
  FILE *input = fopen(argv[1], "r");
  for (time_t end = time(0) + 40; done < RECORDS && time(0) < end; done++) {
    if (pread(fileno(input), &record, 1, rand() % SIZE) != 1) return 2;
    for (int i = 0; i < LOOKS; i++) table[rand() % SIZE];
  }
  printf("%d\n", done);
}
