#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
int main(void) {
  long len = 400 << 20, fd = open("data", O_RDWR | O_CREAT | O_TRUNC, 0600);
  ftruncate(fd, len);
  char *view = mmap(0, len, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  view[0] = view[len - 1] = 1;
  fallocate(fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, len);
  printf("%d %d\n", view[0], view[len - 1]);
}
