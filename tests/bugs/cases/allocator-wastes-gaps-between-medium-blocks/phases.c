// Ten phases. Each makes 50 MiB of records of one size, and keeps one in twenty.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>

int main(void) {
  for (int phase = 0; phase < 10; phase++) {
    size_t size = 1100 + 300 * phase, count = (50 << 20) / size;
    char **records = malloc(count * sizeof *records);
    for (size_t i = 0; i < count; i++) memset(records[i] = malloc(size), 1, size);
    for (size_t i = 0; i < count; i++)
      if (random() % 20) free(records[i]);
    free(records);
  }
  struct rusage usage;
  getrusage(RUSAGE_SELF, &usage);
  printf("%ld\n", usage.ru_maxrss >> 10);
}
