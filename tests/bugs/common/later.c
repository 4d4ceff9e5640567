// later COMMAND: waits for "go", and runs the command.
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char **argv) {
  fputs("waiting\n", stderr);
  while (access("go", F_OK)) usleep(20000);
  return system(argv[1]) != 0;
}
