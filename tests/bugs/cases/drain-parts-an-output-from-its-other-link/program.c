// Writes half of its output, and the other half once there is a file `go`.
#include <stdio.h>
#include <unistd.h>
int main(int argc, char **argv) {
  FILE *out = fopen("draft", "w");
  fputs("first ", out), fflush(out);
  while (access(argv[1], F_OK)) usleep(20000);
  fputs("second\n", out);
  return fclose(out);
}
