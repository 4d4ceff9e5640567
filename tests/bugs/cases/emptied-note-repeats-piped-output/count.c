// count GATE: prints numbers until GATE exists.
#include <stdio.h>
#include <unistd.h>
int main(int argc, char **argv) {
  for (int i = 1; access(argv[1], F_OK); i++) printf("%d\n", i), fflush(stdout), usleep(10000);
}
