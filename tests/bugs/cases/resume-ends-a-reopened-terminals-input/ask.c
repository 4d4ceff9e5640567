// Waits for the file $1, and then counts the lines of its input.
#include <stdio.h>
#include <unistd.h>
int main(int argc, char **argv) {
  int lines = 0;
  fputs("waiting\n", stderr);
  while (access(argv[1], F_OK)) usleep(20000);
  FILE *input = fopen("/dev/stdin", "r");
  for (int byte; (byte = getc(input)) != EOF;) lines += byte == '\n';
  printf("%d\n", lines);
}
