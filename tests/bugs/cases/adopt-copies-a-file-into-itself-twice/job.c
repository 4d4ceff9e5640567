// Appends a file to itself, again and again until there is a file `go`.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>
enum { ALL = 16 << 20 };
int main(void) {
  int file = open("files/file", O_RDWR);
  close(creat("started", 0600));
  while (access("go", F_OK)) {
    off64_t read_to = 0, written_to = ALL;
    ftruncate(file, ALL);
    long count = copy_file_range(file, &read_to, file, &written_to, 1L << 40, 0);
    if (count <= 0 || count > ALL) return printf("%ld bytes of a file of %d were copied\n", count, ALL), 1;
  }
}
