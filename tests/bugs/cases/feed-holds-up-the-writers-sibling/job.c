#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

static long count(FILE *from) {
  long bytes = 0;
  while (getc(from) != EOF) bytes++;
  return bytes;
}

int main(void) {
  if (mkfifo("reads", 0600) || mkfifo("index", 0600)) return 2;
  if (system("gzip -dc reads.gz > reads & (sleep 4; seq 9 > built; cat built; rm built) > index &")) return 2;
  FILE *reads = fopen("reads", "r"), *index = fopen("index", "r");
  if (!reads || !index) return 2;
  printf("index of %ld bytes, ", count(index));
  printf("reads of %ld\n", count(reads));
  return unlink("reads") || unlink("index");
}
