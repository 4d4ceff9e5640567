#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

int main(void) {
  char line[99];
  if (mkfifo("pipe", 0600) || system("gzip -dc reads.gz > pipe &")) return 2;
  FILE *from = fopen("pipe", "r");
  if (!from || !fgets(line, sizeof line, from)) return 2;
  sleep(4);
  fclose(from);
  unlink("pipe");
  printf("first line %s", line);
}
