// Keeps a file open to read, and adds one to its first byte before and after a checkpoint. With an argument, it deletes the file first.
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>
static void await(const char *done, const char *go) { fprintf(stderr, "%s\n", done); while (access(go, F_OK)) usleep(20000); }
static int first(int fd) { char byte = 0; pread(fd, &byte, 1, 0); return byte; }
static void add_one(const char *name) {
  int fd = open(name, O_RDWR);
  char byte = first(fd) + 1;
  pwrite(fd, &byte, 1, 0), close(fd);
}
int main(int argc, char **argv) {
  int reader = open("image/data", O_RDONLY);
  add_one("image/data");
  if (argc > 1) unlink("image/data");
  await("one", "go");
  add_one("image/data");
  await("two", "end");
  printf("%c\n", first(reader));
}
