// Stores to the first pages of a private mapping, and writes to the rest of its file. Counts the pages that do not show that.
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
enum { PAGE = 4096, STORED = 300, PAGES = 600 };
int main(void) {
  int file = open("data", O_RDWR | O_CREAT | O_TRUNC, 0600), stale = 0;
  ftruncate(file, PAGES * PAGE);
  volatile char *view = mmap(0, PAGES * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE, file, 0);
  for (int page = 0; page < PAGES; page++) view[page * PAGE];
  for (int page = 0; page < STORED; page++) view[page * PAGE] = 's';
  for (int page = 0; page < PAGES; page++) {
    pwrite(file, "w", 1, page * PAGE);
    stale += view[page * PAGE] != (page < STORED ? 's' : 'w');
  }
  printf("%d", stale);
}
