// takes-all files|children|machine COUNT: once the file `gate` exists, takes so many descriptors or children, and prints how many it got.
// Like many programs, it makes do with fewer. With `machine` it prints the cores, memory and descriptors that it was told of at its start.
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

static int take_children(int count) {
  int got = 0, ends[2];
  char byte;
  pipe(ends);
  for (pid_t child; got < count && (child = fork()) >= 0; got++)
    if (!child) close(ends[1]), _exit(read(ends[0], &byte, 1));
  close(ends[1]);
  while (wait(0) > 0) {}
  return got;
}

int main(int argc, char **argv) {
  struct rlimit files;
  getrlimit(RLIMIT_NOFILE, &files);
  long cores = sysconf(_SC_NPROCESSORS_ONLN), pages = sysconf(_SC_PHYS_PAGES);
  int count = atoi(argv[2]), got = 0;
  fputs("started\n", stderr);
  while (access("gate", F_OK)) usleep(50000);
  if (!strcmp(argv[1], "machine")) return printf("%ld cores, %ld MiB, %ld files\n", cores, pages >> 8, (long)files.rlim_cur) < 0;
  if (!strcmp(argv[1], "children")) got = take_children(count);
  else while (got < count && open("/dev/null", O_RDONLY) >= 0) got++;
  printf("%d\n", got);
}
