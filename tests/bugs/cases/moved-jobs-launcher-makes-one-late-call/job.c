// Once there is a file `go`, makes a directory and removes it.
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>
int main(void) {
  close(creat("started", 0600));
  while (access("go", F_OK)) usleep(20000);
  return mkdir("scratch", 0700) || rmdir("scratch");
}
