// writer FILE: writes to FILE, or to its standard output if that is "", and waits until the file "go" exists.
#include <fcntl.h>
#include <unistd.h>
int main(int argc, char **argv) {
  int fd = *argv[1] ? creat(argv[1], 0644) : 1;
  if (write(fd, "text\n", 5) != 5 || close(fd)) return 1;
  close(creat("waiting", 0644));
  while (access("go", F_OK)) usleep(20000);
}
