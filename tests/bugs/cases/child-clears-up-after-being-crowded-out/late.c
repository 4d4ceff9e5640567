// late GATE COMMAND: fills 30 MiB of memory, waits until GATE exists, and runs the command.
#include <fcntl.h>
#include <stdlib.h>
#include <unistd.h>
unsigned long heap[30 << 17];
int main(int argc, char **argv) {
  unsigned long x = 1;
  for (long i = 0; i < 30 << 17; i++) x ^= x << 13, x ^= x >> 7, x ^= x << 17, heap[i] = x;
  close(creat("waiting", 0644));
  while (access(argv[1], F_OK)) usleep(10000);
  system(argv[2]);
  return 0;
}
