// After a checkpoint, tries to link a file to a name that is taken. Then it adds one to the first byte of that file.
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>
static void await(const char *done, const char *go) { fprintf(stderr, "%s\n", done); while (access(go, F_OK)) usleep(20000); }
int main(void) {
  char byte;
  await("one", "go");
  if (!link("image/old/data", "image/old")) return 1;
  int fd = open("image/old/data", O_RDWR);
  if (pread(fd, &byte, 1, 0) != 1 || (byte++, pwrite(fd, &byte, 1, 0)) != 1) return 1;
  await("two", "end");
}
