// slice a|b GATE: fills the first or the second half of `matrix` through a shared mapping, and then waits for GATE.
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
enum { SLICE = 6000 };
int main(int argc, char **argv) {
  char *bytes = mmap(0, 2 * SLICE, PROT_READ | PROT_WRITE, MAP_SHARED, open("matrix", O_RDWR), 0);
  if (bytes == MAP_FAILED) return 2;
  memset(bytes + (*argv[1] - 'a') * SLICE, *argv[1], SLICE);
  fputs("filled\n", stderr);
  while (access(argv[2], F_OK)) usleep(20000);
}
