// Writes a file that has no name, and gives it one after the first gate. With an argument it takes that away again.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>
static void await(const char *name) { while (access(name, F_OK)) usleep(20000); }
int main(int argc, char **argv) {
  char path[32];
  int fd = open(".", O_RDWR | O_TMPFILE, 0600);
  if (write(fd, "result\n", 7) != 7) return 2;
  sprintf(path, "/proc/self/fd/%d", fd);
  fputs("one\n", stderr), await("../go");
  if (linkat(AT_FDCWD, path, AT_FDCWD, "out", AT_SYMLINK_FOLLOW)) return perror("linkat"), 1;
  if (argc > 1) unlink("out");
  fputs("two\n", stderr), await("../end");
}
