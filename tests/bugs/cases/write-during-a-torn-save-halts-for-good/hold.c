// Preloaded into a launcher. While the directory $HOLD exists, a new version of the record waits, and makes $HOLD/held.
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int linkat(int from_folder, const char *from, int to_folder, const char *to, int flags) {
  char held[4200];
  sprintf(held, "%s/held", getenv("HOLD"));
  if (strstr(to, "/record/") && !mkdir(held, 0777))
    while (!access(held, F_OK)) usleep(10000);
  return syscall(SYS_linkat, from_folder, from, to_folder, to, flags);
}
