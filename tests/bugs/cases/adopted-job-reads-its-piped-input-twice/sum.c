// Reads a batch of numbers, works until there is a file `go`, and reads the rest.
#include <stdio.h>
#include <unistd.h>
int main(int argc, char **argv) {
  long number, count = 0, sum = 0;
  while (scanf("%ld", &number) == 1) {
    sum += number;
    if (++count != 50000) continue;
    fputs("ready\n", stderr);
    while (access(argv[1], F_OK)) usleep(20000);
  }
  FILE *out = fopen("out", "w");
  fprintf(out, "%ld %ld\n", count, sum);
  return fclose(out);
}
