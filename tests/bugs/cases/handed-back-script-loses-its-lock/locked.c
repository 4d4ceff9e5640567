// Runs the script "add" under a lock.
#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>
int main(void) {
  int fd = open("lock", O_WRONLY | O_CREAT, 0600);
#ifdef FLOCK
  if (flock(fd, LOCK_EX)) return 1;
#else
  if (lockf(fd, F_LOCK, 0)) return 1;
#endif
  execl("/bin/sh", "sh", "add", NULL);
  return 1;
}
