// Claims its output's name by link and unlink, and writes the second half once there is a file `go`.
#include <stdio.h>
#include <unistd.h>
int main(int argc, char **argv) {
  FILE *out = fopen("draft", "w");
  if (link("draft", "out") || unlink("draft")) return 1;
  fputs("first ", out), fflush(out);
  fputs("ready\n", stderr);
  while (access(argv[1], F_OK)) usleep(20000);
  fputs("second\n", out);
  return fclose(out);
}
