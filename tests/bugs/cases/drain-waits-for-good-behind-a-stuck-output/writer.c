// writer FILE GATE MIB: writes a result, and then does as `stir` does.
#define main stir
#include "stir.c"
#undef main

int main(int argc, char **argv) {
  FILE *result = fopen(argv[1], "w");
  fputs("a result\n", result), fflush(result);
  return stir(argc - 1, argv + 1);
}
