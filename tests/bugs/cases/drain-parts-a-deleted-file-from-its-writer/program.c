// Takes over the file `spool` and unlinks it. Once there is a file `go`, it counts its lines.
#include <stdio.h>
#include <unistd.h>
int main(int argc, char **argv) {
  FILE *spool = fopen("spool", "r");
  if (!spool || unlink("spool")) return 1;
  while (access(argv[1], F_OK)) usleep(20000);
  int lines = 0;
  for (int byte; (byte = getc(spool)) != EOF;) lines += byte == '\n';
  printf("%d\n", lines);
}
