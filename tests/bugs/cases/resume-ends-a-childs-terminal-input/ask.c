// Waits for the file $1, and then has one child ignore its input, and another count the lines of its input.
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char **argv) {
  fputs("waiting\n", stderr);
  while (access(argv[1], F_OK)) usleep(20000);
  return system("sleep .3; touch harmless") || system("wc -l");
}
