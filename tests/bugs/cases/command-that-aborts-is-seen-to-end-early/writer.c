#include <stdio.h>
#include <stdlib.h>

int main(int argc, char **argv) {
  for (int i = 0; i < 300000; i++) puts("xyz");
  fflush(0);
  return argc > 1 ? atoi(argv[1]) : (abort(), 0);
}
