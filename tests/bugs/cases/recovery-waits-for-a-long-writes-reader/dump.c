// dump PIECE: prints 6 MiB in writes of so many bytes, and waits.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char **argv) {
  size_t len = 6 << 20, piece = atol(argv[1]);
  char *table = memset(malloc(len), 'x', len);
  for (size_t at = 0; at < len; at += piece) if (write(1, table + at, piece) != piece) return 1;
  fclose(fopen("../ready", "w"));
  pause();
}
