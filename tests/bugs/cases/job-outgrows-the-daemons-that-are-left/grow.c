// grow MIB GATE: waits until GATE exists, and then fills MIB MiB and checks them.
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char **argv) {
  fputs("waiting\n", stderr);
  while (access(argv[2], F_OK)) usleep(20000);
  long words = atol(argv[1]) << 17;
  volatile long *heap = malloc(words * 8);
  for (long i = 0; i < words; i++) heap[i] = i * 0x9e3779b97f4a7c15;
  for (long i = 0; i < words; i++)
    if (heap[i] != (long)(i * 0x9e3779b97f4a7c15)) return 4;
  return 0;
}
