#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
int main(void) {
  int one = open("one", O_RDWR | O_CREAT | O_TRUNC, 0600), two = open("two", O_RDWR | O_CREAT | O_TRUNC, 0600);
  write(one, "o", 1), write(two, "o", 1);

  mmap(0, 1, PROT_READ | PROT_WRITE, MAP_PRIVATE, one, 0);
  volatile char *view = mmap(0, 1, PROT_READ, MAP_PRIVATE, one, 0);
  *view;
  pwrite(one, "n", 1, 0);
  putchar(*view);

  view = mmap(0, 1, PROT_READ, MAP_PRIVATE, two, 0);
  *view;
  char *shared = mmap(0, 1, PROT_READ | PROT_WRITE, MAP_SHARED, two, 0);
  *shared = 'n';
  msync(shared, 1, MS_SYNC);
  putchar(*view);
}
