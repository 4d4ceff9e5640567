// job FILE: maps and touches FILE. It then writes 2,000 blocks to a file of its own, and reads each back. Prints how many it did in 20 s.
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
int main(int argc, char **argv) {
  int table = open(argv[1], O_RDONLY), spill = open("spill", O_RDWR | O_CREAT | O_TRUNC, 0600), done = 0;
  long size = lseek(table, 0, SEEK_END);
  volatile char *data = mmap(0, size, PROT_READ, MAP_SHARED, table, 0);
  for (long at = 0; at < size; at += 4096) data[at];
  static char block[4096];
  for (time_t end = time(0) + 20; done < 2000 && time(0) < end; done++)
    if (pwrite(spill, block, 4096, done * 4096L) != 4096 || pread(spill, block, 4096, done * 4096L) != 4096) return 1;
  printf("%d\n", done);
}
