// Writes the file "out", and runs a command.
#include <stdio.h>
#include <stdlib.h>
int main(int argc, char **argv) {
  FILE *out = fopen("out", "w");
  fputs("text\n", out);
  return fclose(out) || system(argv[1]);
}
