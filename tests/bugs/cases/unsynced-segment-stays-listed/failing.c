// Preloaded. The sync of a directory fails while it has a segment in it.
#include <errno.h>
#include <glob.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int file) {
  char segments[64];
  glob_t found;
  sprintf(segments, "/proc/thread-self/fd/%d/0-1-[fn]*", file);
  if (glob(segments, 0, 0, &found)) return syscall(SYS_fsync, file);
  globfree(&found);
  return errno = EIO, -1;
}
