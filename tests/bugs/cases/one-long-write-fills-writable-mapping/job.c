#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <unistd.h>

enum { MIB = 1 << 20, COUNT = 160 };

int main(void) {
  static char block[MIB];
  struct iovec pieces[COUNT];
  int fd = open("data", O_RDWR | O_CREAT | O_TRUNC, 0600);
  ftruncate(fd, COUNT * MIB);
  char *view = mmap(0, COUNT * MIB, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  for (int i = 0; i < COUNT; i++) pieces[i] = (struct iovec){memset(block, 'A', MIB), MIB};
  writev(fd, pieces, COUNT);
  printf("%c\n", view[COUNT * MIB - 1]);
}
