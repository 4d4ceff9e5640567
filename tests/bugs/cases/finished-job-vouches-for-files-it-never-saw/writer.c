// Writes the file "out", or has a child do so.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
int main(int argc, char **argv) {
  if (!strcmp(argv[1], "child")) return system("seq 20000 >out");
  FILE *out = fopen("out", "w");
  for (int i = 1; i <= 20000; i++) fprintf(out, "%d\n", i);
  return fclose(out);
}
