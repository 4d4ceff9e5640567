// over-quota FILE [synced]: fills a scratch file in two parts, checks every call, reads it back and deletes it. It prints how many bytes were lost.
// With "synced" it ends by writing a header through a descriptor with O_DSYNC, and relies on that in place of the last close.
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static char block[1 << 20];

static void must(int has_succeeded, const char *call) {
  if (!has_succeeded) perror(call), exit(1);
}

static void meet(const char *sign) {
  for (fprintf(stderr, "%s\n", sign); access(sign, F_OK);) usleep(10000);
}

static void put(int file, int blocks) {
  while (blocks--) must(write(file, block, sizeof block) == sizeof block, "write");
}

int main(int argc, char **argv) {
  int file = open(argv[1], O_WRONLY | O_CREAT, 0600), header = argc > 2 ? open(argv[1], O_WRONLY | O_DSYNC) : -1;
  memset(block, 'x', sizeof block);
  put(file, 32);
  meet("one");
  put(file, 2);
  meet("two");
  if (header >= 0) must(write(header, "x", 1) == 1, "write"), must(!close(header), "close");
  must(!close(file) || header >= 0, "close");
  long lost = 34 * sizeof block;
  file = open(argv[1], O_RDONLY);
  for (long len; (len = read(file, block, sizeof block)) > 0;)
    while (len--) lost -= block[len] == 'x';
  must(!close(file) && !unlink(argv[1]), "unlink");
  printf("%ld\n", lost);
}
