// Stores to an old file through a shared mapping, and says whether its time of modification has moved.
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

enum { SIZE = 1 << 20, OLD = 1000 };

static int is_newer_after(int fd, int byte) {
  struct stat status;
  futimens(fd, (struct timespec[]){{OLD}, {OLD}});
  char *view = memset(mmap(0, SIZE, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0), byte, SIZE);
  msync(view, SIZE, MS_SYNC);
  fstat(fd, &status);
  munmap(view, SIZE);
  return status.st_mtime != OLD;
}

int main(int argc, char **argv) {
  int fd = open(argv[1], O_RDWR | O_CREAT, 0600);
  ftruncate(fd, SIZE);
  if (!is_newer_after(fd, 1)) return 2;
  puts(is_newer_after(fd, argc > 2 ? 2 : 1) ? "newer" : "old");
}
