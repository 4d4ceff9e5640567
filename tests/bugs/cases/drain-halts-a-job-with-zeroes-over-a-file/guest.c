// It clears a private mapping of a file, and so has 300 MiB of its own.
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int count, char **arguments) {
  size_t len = 300 << 20, right = 0;
  int filler = atoi(arguments[1]);
  char *table = mmap(0, len, PROT_READ | PROT_WRITE, MAP_PRIVATE, open("table", O_RDONLY), 0);
  memset(table, filler, len);
  fputs("filled\n", stderr);
  while (access("go", F_OK)) usleep(50000);
  for (size_t at = 0; at < len; at += 4096) right += table[at] == filler;
  printf("%zu\n", right);
}
