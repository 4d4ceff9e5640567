// Reverses the pages of a file in place, from a private mapping that has been populated for writing.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { PAGE = 4096, PAGES = 16, SIZE = PAGES * PAGE, POPULATE_WRITE = 23 };

int main(int argc, char **argv) {
  char page[PAGE], *how = argv[1];
  int fd = open(argv[2], O_RDWR | O_CREAT | O_TRUNC, 0600), wrong = 0;
  for (int i = 0; i < PAGES; i++) write(fd, memset(page, i, PAGE), PAGE);
  int flags = MAP_PRIVATE | (!strcmp(how, "MAP_POPULATE") ? MAP_POPULATE : !strcmp(how, "MAP_LOCKED") ? MAP_LOCKED : 0);
  if (!strcmp(how, "MCL_FUTURE") && mlockall(MCL_FUTURE)) return 2;
  char *old = mmap(0, SIZE, PROT_READ | PROT_WRITE, flags, fd, 0);
  if (old == MAP_FAILED) return 2;
  if (!strcmp(how, "mlock") && mlock(old, SIZE)) return 2;
  if (!strcmp(how, "MADV_POPULATE_WRITE") && madvise(old, SIZE, POPULATE_WRITE)) how = "stores";
  if (!strcmp(how, "stores"))
    for (int i = 0; i < PAGES; i++) ((volatile char *)old)[i * PAGE] = i;
  for (int i = 0; i < PAGES; i++) pwrite(fd, old + (PAGES - 1 - i) * PAGE, PAGE, i * PAGE);
  for (int i = 0; i < PAGES; i++) wrong += pread(fd, page, PAGE, i * PAGE) != PAGE || page[0] != PAGES - 1 - i;
  printf("%d\n", wrong);
}
