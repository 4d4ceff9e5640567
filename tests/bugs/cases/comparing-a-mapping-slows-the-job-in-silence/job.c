// Adds up a byte from each page of `table`, and prints that once `stop` exists.
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

int main(void) {
  int file = open("table", O_RDONLY);
  long size = lseek(file, 0, SEEK_END), sum = 0;
  volatile char *table = mmap(0, size, PROT_READ, MAP_SHARED, file, 0);
  for (long at = 0; at < size; at += 4096) sum += table[at];
  while (access("stop", F_OK)) {}
  printf("%ld\n", sum);
}
