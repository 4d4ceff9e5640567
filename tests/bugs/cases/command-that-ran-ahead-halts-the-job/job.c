#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int main(int argc, char **argv) {
  FILE *in = popen(argv[1], "r");
  if (getenv("LARGE") && fcntl(fileno(in), F_SETPIPE_SZ, 1 << 20) < 0) return 1;
  fgetc(in);
  close(creat("ready", 0600));
  while (access(argv[3], F_OK)) usleep(20000);
  while (!strcmp(argv[2], "read") && fgetc(in) != EOF) {}
  if (strcmp(argv[2], "exit")) pclose(in);
}
