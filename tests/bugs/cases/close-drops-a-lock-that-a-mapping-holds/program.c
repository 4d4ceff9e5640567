// Locks and maps `data`, and works until there is a file `go`. It closes the descriptor unless it has a second argument.
#include <fcntl.h>
#include <stdio.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <unistd.h>
int main(int argc, char **argv) {
  int file = open("data", O_RDONLY);
  if (flock(file, LOCK_SH) || mmap(0, 4096, PROT_READ, MAP_SHARED, file, 0) == MAP_FAILED) return 1;
  if (argc == 2) close(file);
  fputs("ready\n", stderr);
  while (access(argv[1], F_OK)) usleep(20000);
}
