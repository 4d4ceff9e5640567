// After a checkpoint, tries to move a directory, which overlayfs refuses. Then it adds one to the first byte of a file there.
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>
static void await(const char *done, const char *go) { fprintf(stderr, "%s\n", done); while (access(go, F_OK)) usleep(20000); }
int main(void) {
  char byte;
  await("one", "go");
  int fd = open(rename("image/old", "image/new") ? "image/old/data" : "image/new/data", O_RDWR);
  if (pread(fd, &byte, 1, 0) != 1 || (byte++, pwrite(fd, &byte, 1, 0)) != 1) return 1;
  await("two", "end");
}
