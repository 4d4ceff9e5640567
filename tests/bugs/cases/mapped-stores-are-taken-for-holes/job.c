#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
int main(void) {
  int fd = open("data", O_RDWR | O_CREAT | O_TRUNC, 0600);
  ftruncate(fd, 1 << 20);
  *(char *)mmap(0, 1 << 20, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0) = 1;
  puts(lseek(fd, 0, SEEK_DATA) == 0 ? "found" : "missed");
}
