// Counts to 60, and says every tenth number on standard error too. Waits at 20 and 40 for a file.
#include <stdio.h>
#include <unistd.h>
int main(int argc, char **argv) {
  for (int i = 1; i <= 60; i++) {
    printf("%d\n", i);
    fflush(stdout);
    if (i % 10 == 0) fprintf(stderr, "at %d\n", i);
    for (int gate = 1; gate < argc; gate++)
      while (i == 20 * gate && access(argv[gate], F_OK)) usleep(20000);
  }
}
