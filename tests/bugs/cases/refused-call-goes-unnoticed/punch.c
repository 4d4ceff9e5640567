// Empties a mapped file's page once there is a file `go`, does not look at the result, and prints
// its first byte.
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

int main(void) {
  fputs("ready\n", stderr);
  while (access("../go", F_OK)) usleep(20000);
  int file = open("table", O_RDWR | O_CREAT, 0600);
  write(file, "\7", 1);
  char *table = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  madvise(table, 4096, MADV_REMOVE);
  printf("%d\n", *table);
}
