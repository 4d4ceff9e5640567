// copier read|readv SOURCE: copies 46 MiB into "out" through a mapping of that file, or else empties that and fails.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <unistd.h>
int main(int argc, char **argv) {
  long len = 46 << 20, done = 0, got;
  int in = open(argv[2], O_RDONLY), out = open("out", O_RDWR | O_CREAT | O_TRUNC, 0644);
  if (in < 0 || ftruncate(out, len)) return 2;
  char *map = mmap(0, len, PROT_READ | PROT_WRITE, MAP_SHARED, out, 0);
  if (!strcmp(argv[1], "read")) done = read(in, map, len);
  else while (done < len && (got = readv(in, &(struct iovec){map + done, len - done}, 1)) > 0) done += got;
  if (done != len) return ftruncate(out, 0), fprintf(stderr, "copier: only %ld bytes\n", done), 1;
}
