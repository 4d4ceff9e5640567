#include <stdio.h>
#include <unistd.h>

// Far enough apart that to fetch one does not fetch the other.
enum { FAR = 1 << 20 };
static const char table[3 * FAR] = {[FAR] = EDITION, [2 * FAR] = EDITION};

int main(void) {
  const volatile char *editions = table;
  int first = editions[FAR];
  fclose(fopen("begun", "w"));
  while (access("go", F_OK)) usleep(10000);
  printf("%d %d\n", first, editions[2 * FAR]);
}
