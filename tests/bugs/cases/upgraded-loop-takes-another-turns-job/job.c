// Appends two lines to $SCRATCH/out. Between them it waits until $SCRATCH/gate exists.
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static void append(const char *line) {
  FILE *out = fopen("out", "a");
  if (!out || fputs(line, out) < 0 || fclose(out)) _exit(3);
}
int main(void) {
  if (chdir(getenv("SCRATCH"))) return 2;
  append("first\n");
  while (access("gate", F_OK)) usleep(10000);
  append("second\n");
}
