#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { PAGE = 4096 };

static void shift(int mode) {
  static char page[PAGE];
  int fd = open("data", O_RDWR | O_CREAT | O_TRUNC, 0600);
  for (char letter = 'a'; letter <= 'd'; letter++) write(fd, memset(page, letter, PAGE), PAGE);
  volatile char *view = mmap(0, 4 * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE, fd, 0);
  for (int i = 0; i < 3; i++) view[i * PAGE] = 'X';
  int result = fallocate(fd, mode, PAGE, PAGE);
  printf("%d %d %d %d, ", result, view[0], view[PAGE], view[2 * PAGE]);
  munmap((void *)view, 4 * PAGE);
}

int main(void) { shift(FALLOC_FL_COLLAPSE_RANGE), shift(FALLOC_FL_INSERT_RANGE); }
