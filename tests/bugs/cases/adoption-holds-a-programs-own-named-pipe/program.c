// Has both ends of a named pipe. Once there is a file `go`, it passes 1,000 bytes through, one by one.
#include <fcntl.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>
int main(int argc, char **argv) {
  mkfifo("queue", 0600);
  int from = open("queue", O_RDONLY | O_NONBLOCK), to = open("queue", O_WRONLY);
  fcntl(from, F_SETFL, 0);
  fputs("ready\n", stderr);
  while (access(argv[1], F_OK)) usleep(20000);
  char byte = 0;
  for (int i = 0; i < 1000; i++)
    if (write(to, &byte, 1) != 1 || read(from, &byte, 1) != 1) return 1;
}
