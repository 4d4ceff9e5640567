// Adds a line to `table`, by a draft that it renames over it. It then waits until its argument exists.
#include <stdio.h>
#include <unistd.h>
int main(int argc, char **argv) {
  FILE *in = fopen("table", "r"), *out = fopen("draft", "w");
  for (int byte; (byte = getc(in)) != EOF;) putc(byte, out);
  if (fputs("added\n", out) < 0 || fclose(out) || fclose(in) || rename("draft", "table")) return 2;
  fputs("ready\n", stderr);
  while (access(argv[1], F_OK)) usleep(10000);
}
