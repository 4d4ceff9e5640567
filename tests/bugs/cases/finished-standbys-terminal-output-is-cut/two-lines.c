// two-lines GATE: prints a line, waits for GATE, and prints another.
#include <stdio.h>
#include <unistd.h>
int main(int argc, char **argv) {
  dprintf(1, "first\n");
  dprintf(2, "waiting\n");
  while (access(argv[1], F_OK)) usleep(20000);
  dprintf(1, "second\n");
}
