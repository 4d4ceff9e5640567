#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(void) {
  fputs("working\n", stderr);
  while (access("../go", F_OK)) usleep(20000);
  printf("result for %s\n", getenv("KMER") ?: "default");
}
