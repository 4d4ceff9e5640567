// Hands a command an open file that has no name, which it finds as /proc/$PPID/fd/N, for each N in turn.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>
int main(void) {
  int made = memfd_create("input", MFD_CLOEXEC), wrong = 0;
  write(made, "right\n", 6);
  for (int file = 64; file < 134; file++) {
    char command[199];
    dup3(made, file, O_CLOEXEC);
    // It succeeds if the name leads to a regular file, but to another.
    sprintf(command, "f=/proc/$PPID/fd/%d; test -f $f && ! grep -q right $f && readlink $f >&2", file);
    wrong += !system(command);
    close(file);
  }
  printf("%d\n", wrong);
}
