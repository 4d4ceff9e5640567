// Counts the lines of its input, and then waits for the file $1.
#include <stdio.h>
#include <unistd.h>
int main(int argc, char **argv) {
  int lines = 0;
  for (int byte; (byte = getchar()) != EOF;) lines += byte == '\n';
  fputs("waiting\n", stderr);
  while (access(argv[1], F_OK)) usleep(20000);
  printf("%d lines\n", lines);
}
