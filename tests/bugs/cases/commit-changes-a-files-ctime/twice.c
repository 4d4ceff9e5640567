// Gives a new file two names and removes one. Once `end` exists, it exits 1 if the file's time of last change has moved since.
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>
int main(void) {
  struct stat was, is;
  int fd = creat("first", 0644);
  if (write(fd, "x", 1) != 1 || close(fd) || link("first", "second") || unlink("first") || stat("second", &was)) return 2;
  usleep(50000);
  close(creat("waiting", 0644));
  while (access("end", F_OK)) usleep(20000);
  if (stat("second", &is)) return 2;
  return is.st_ctim.tv_sec != was.st_ctim.tv_sec || is.st_ctim.tv_nsec != was.st_ctim.tv_nsec;
}
