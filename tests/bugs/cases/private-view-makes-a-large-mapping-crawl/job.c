#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int argc, char **argv) {
  long size = 64 << 20, sum = 0;
  int file = open("data", O_RDWR | O_CREAT, 0600);
  if (ftruncate(file, size)) return 2;
  char *header = mmap(0, 4096, PROT_READ, MAP_PRIVATE, file, 0);
  if (header[0]) return 2;
  if (argc > 1) munmap(header, 4096);
  unsigned char *all = mmap(0, size, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  for (long i = 4096; i < size; i++) sum += all[i] += i;
  printf("sum %ld\n", sum);
}
