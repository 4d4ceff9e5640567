// Uses a scratch directory and removes it, writes its output beside that, and waits until the file "go" exists.
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>
int main(void) {
  if (mkdir("disk/tmp", 0700) || close(creat("disk/tmp/part", 0644)) || unlink("disk/tmp/part") || rmdir("disk/tmp")) return 1;
  int fd = creat("disk/out", 0644);
  if (write(fd, "text\n", 5) != 5 || close(fd)) return 1;
  close(creat("waiting", 0644));
  while (access("go", F_OK)) usleep(20000);
}
