#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

enum { PAGE = 4096, RW = PROT_READ | PROT_WRITE };
static int fd;

// Of a new file, each of whose two pages begins with "o". Both have been read.
static char *view(const char *name, int prot) {
  fd = open(name, O_RDWR | O_CREAT | O_TRUNC, 0600);
  pwrite(fd, "o", 1, 0), pwrite(fd, "o", 1, PAGE);
  volatile char *view = mmap(0, 2 * PAGE, prot, MAP_PRIVATE, fd, 0);
  view[0], view[PAGE];
  return (char *)view;
}

int main(void) {
  char *copy = view("cut", RW);
  copy[0] = copy[PAGE] = 's';
  ftruncate(fd, 1), pwrite(fd, "n", 1, PAGE);
  printf("%c%c", copy[PAGE], copy[0]);

  mprotect(copy = view("opened", PROT_READ), 2 * PAGE, RW);
  pwrite(fd, "n", 1, 0);
  putchar(*copy);

  char *room = mmap(0, 2 * PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  (copy = view("moved", RW))[PAGE] = 's';
  copy = mremap(copy, 2 * PAGE, 2 * PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, room);
  pwrite(fd, "n", 1, 0), pwrite(fd, "n", 1, PAGE);
  printf("%c%c", copy[0], copy[PAGE]);

  copy = view("lent", PROT_READ);
  system("printf n 1<>lent");
  putchar(*copy);
}
