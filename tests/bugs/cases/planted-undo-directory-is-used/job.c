// Once there is a file `go`, makes the file that it is told to.
#include <fcntl.h>
#include <unistd.h>
int main(int count, char **words) {
  close(creat("started", 0600));
  while (access("go", F_OK)) usleep(20000);
  return write(creat(words[1], 0600), "GATTACA\n", 8) != 8;
}
