// rows GATE: appends a header to a.tsv, and a row once GATE exists.
#include <stdio.h>
#include <unistd.h>
int main(int argc, char **argv) {
  FILE *file = fopen("a.tsv", "a");
  fputs("header\n", file), fflush(file), fputs("one\n", stderr);
  while (access(argv[1], F_OK)) usleep(20000);
  fputs("row-of-a\n", file);
  return fclose(file) != 0;
}
