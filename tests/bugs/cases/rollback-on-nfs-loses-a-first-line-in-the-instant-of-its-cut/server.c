// For a file server: once LATE_SIGN is there, another client's line reaches LATE_FILE just before the next cut.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static void append(void) {
  if (unlink(getenv("LATE_SIGN"))) return;
  int file = open(getenv("LATE_FILE"), O_WRONLY | O_APPEND);
  write(file, "other\n", 6), close(file);
}
int truncate64(const char *name, off64_t len) { return append(), syscall(SYS_truncate, name, len); }
int ftruncate64(int file, off64_t len) { return append(), syscall(SYS_ftruncate, file, len); }
