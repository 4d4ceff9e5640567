#include <stdio.h>
#include <unistd.h>

int main(int argc, char **argv) {
  long lines = 0;
  FILE *from = popen(argv[1], "r");
  if (!from) return 2;
  sleep(4);
  for (int byte; (byte = getc(from)) != EOF;) lines += byte == '\n';
  printf("%ld lines, pclose gave %d\n", lines, pclose(from));
}
