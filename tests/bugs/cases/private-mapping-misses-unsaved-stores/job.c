#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>
int main(void) {
  int fd = open("data", O_RDWR | O_CREAT | O_TRUNC, 0600), rw = PROT_READ | PROT_WRITE;
  write(fd, "o", 1), ftruncate(fd, 1 << 20);
  volatile char *view = mmap(0, 1 << 20, rw, MAP_PRIVATE, fd, 0), *shared = mmap(0, 1 << 20, rw, MAP_SHARED, fd, 0);
  *view;
  *shared = 'n';
  putchar(*view);

  pwrite(fd, "o", 1, 4096);
  if (!fork()) view[4096] = 'c', _exit(0);
  wait(0);
  pwrite(fd, "n", 1, 4096);
  putchar(view[4096]);
}
