// Writes a line to descriptor 3, and 100 more once there is a file `go`.
#include <stdio.h>
#include <unistd.h>
int main(int argc, char **argv) {
  dprintf(3, "first\n");
  while (access(argv[1], F_OK)) usleep(20000);
  for (int i = 1; i <= 100; i++) dprintf(3, "%d\n", i);
}
