// dump PIECE: prints a table of 1 GiB, in writes of so many bytes.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

int main(int argc, char **argv) {
  size_t len = 1 << 30, piece = atol(argv[1]);
  char *table = memset(malloc(len), 'x', len);
  for (size_t at = 0; at < len; at += piece) if (fwrite(table + at, 1, piece, stdout) != piece) return 1;
}
