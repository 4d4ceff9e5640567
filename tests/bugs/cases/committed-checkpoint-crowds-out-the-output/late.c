// late OUT GATE: fills 30 MiB of memory, waits until GATE exists, and writes it to OUT twice. It checks nothing.
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>
static unsigned long heap[30 << 17];
int main(int argc, char **argv) {
  unsigned long x = 1;
  for (long i = 0; i < 30 << 17; i++) x ^= x << 13, x ^= x >> 7, x ^= x << 17, heap[i] = x;
  close(creat("waiting", 0644));
  while (access(argv[2], F_OK)) usleep(10000);
  FILE *out = fopen(argv[1], "w");
  for (int i = 0; i < 2; i++) fwrite(heap, sizeof heap, 1, out);
  fclose(out);
  return 0;
}
