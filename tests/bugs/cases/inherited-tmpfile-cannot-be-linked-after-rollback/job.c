// Tries to give a name to a file that has none, between two gates.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>
static void await(const char *name) { while (access(name, F_OK)) usleep(20000); }
int main(void) {
  char path[32];
  int fd = 0;
  if (write(fd, "result\n", 7) != 7) return 2;
  sprintf(path, "/proc/self/fd/%d", fd);
  fputs("one\n", stderr), await("../go");
  int failed = linkat(AT_FDCWD, path, AT_FDCWD, "out", AT_SYMLINK_FOLLOW);
  fputs("two\n", stderr), await("../end");
  puts(failed ? "refused" : "linked");
}
