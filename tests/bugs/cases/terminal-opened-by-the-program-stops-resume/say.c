// Opens /dev/stderr and /dev/stdin, waits for the file $1, and then uses both.
#include <stdio.h>
#include <unistd.h>
int main(int argc, char **argv) {
  FILE *log = fopen("/dev/stderr", "w"), *input = fopen("/dev/stdin", "r");
  fclose(fopen("waiting", "w"));
  while (access(argv[1], F_OK)) usleep(20000);
  fputs("logged\n", log);
  int lines = 0;
  for (int byte; (byte = getc(input)) != EOF;) lines += byte == '\n';
  printf("%d\n", lines);
}
