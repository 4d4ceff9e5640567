#include <stdio.h>
#include <unistd.h>

// On pages of its own, so that no neighbour's relocation keeps it.
static const char __attribute__((aligned(4096))) table[3 << 12] = {[4096] = EDITION};

int main(void) {
  const volatile char *edition = table + 4096;
  int first = *edition;
  fclose(fopen("begun", "w"));
  while (access("go", F_OK)) usleep(10000);
  printf("%d %d\n", first, *edition);
}
