// Makes two FIFOs and two symbolic links. Once $1 exists, makes each pair one file, unless $2 exists.
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>
static int same(char *a, char *b) {
  struct stat x, y;
  return lstat(a, &x) || lstat(b, &y) || x.st_ino == y.st_ino;
}
int main(int argc, char **argv) {
  mkfifo("a", 0600), mkfifo("b", 0600), symlink("x", "c"), symlink("x", "d");
  fputs("ready\n", stderr);
  while (access(argv[1], F_OK)) usleep(20000);
  if (access(argv[2], F_OK)) {
    unlink("b"), link("a", "b"), unlink("d"), link("c", "d");
    fputs("linked\n", stderr);
    for (;;) pause();
  }
  printf("fifos %d links %d\n", same("a", "b"), same("c", "d"));
}
