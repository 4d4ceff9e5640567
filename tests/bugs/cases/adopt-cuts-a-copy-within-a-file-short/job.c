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
    off64_t from = 0, to = ALL;
    long last = 0, copied = 0;
    ftruncate(file, ALL);
    long count = copy_file_range(file, &from, file, &to, 1L << 40, 0);
    pread(file, &last, 8, ALL - 8);
    pread(file, &copied, 8, 2 * ALL - 8);
    if (count != ALL || from != ALL || to != 2 * ALL || last != copied) {
      printf("%ld bytes of %d were copied\n", count, ALL);
      return 1;
    }
  }
}
