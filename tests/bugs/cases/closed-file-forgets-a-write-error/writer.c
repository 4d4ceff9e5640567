// Writes 16 MiB to "disk/out", closes it, and waits until the file "go" exists.
#include <fcntl.h>
#include <string.h>
#include <unistd.h>
char bytes[16 << 20];
int main(void) {
  int fd = open("disk/out", O_WRONLY);
  if (write(fd, memset(bytes, 'x', sizeof bytes), sizeof bytes) != sizeof bytes || close(fd)) return 1;
  close(creat("waiting", 0644));
  while (access("go", F_OK)) usleep(10000);
}
