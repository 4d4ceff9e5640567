#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

static int fd;

// Of a new file, which held "o".
static char *stored_to(const char *name) {
  write(fd = open(name, O_RDWR | O_CREAT | O_TRUNC, 0600), "o", 1);
  char *copy = mmap(0, 1, PROT_READ | PROT_WRITE, MAP_PRIVATE, fd, 0);
  *copy = 's';
  return copy;
}

int main(void) {
  char *copy = stored_to("beside");
  volatile char *view = mmap(0, 1, PROT_READ, MAP_PRIVATE, fd, 0);
  *view;
  pwrite(fd, "n", 1, 0);
  printf("%c%c", *view, *copy);

  munmap(stored_to("after"), 1);
  view = mmap(0, 1, PROT_READ, MAP_PRIVATE, fd, 0);
  *view;
  pwrite(fd, "n", 1, 0);
  putchar(*view);

  mprotect(copy = stored_to("protected"), 1, PROT_READ);
  pwrite(fd, "n", 1, 0);
  putchar(*copy);

  mprotect(copy = stored_to("moved"), 1, PROT_NONE);
  copy = mremap(copy, 1, 1, MREMAP_MAYMOVE | MREMAP_FIXED, (char *)view);
  pwrite(fd, "n", 1, 0);
  mprotect(copy, 1, PROT_READ);
  putchar(*copy);

  copy = stored_to("forked");
  if (!fork()) munmap(copy, 4096), pwrite(fd, "n", 1, 0), _exit(0);
  wait(0);
  putchar(*copy);
}
