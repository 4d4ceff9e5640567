#include <stdio.h>
#include <unistd.h>

int main(void) {
  char line[99];
  FILE *from = popen("gzip -dc reads.gz; rm reads.gz", "r");
  if (!from || !fgets(line, sizeof line, from)) return 2;
  sleep(4);
  int status = pclose(from);
  printf("status %d, removed %d, first line %s", status, access("reads.gz", F_OK) != 0, line);
}
