#include <fcntl.h>
#include <sys/sendfile.h>
#include <unistd.h>
int main(int argc, char **argv) {
  write(2, "one\n", 4);
  argc > 1 ? write(2, "two\n", 4) : sendfile(2, open("../two", O_RDONLY), 0, 4);
  while (access("../go", F_OK)) usleep(10000);
  write(2, "three\n", 6);
}
