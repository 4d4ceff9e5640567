// Makes the file $2, appends to it, and waits for the file $1.
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char **argv) {
  write(open(argv[2], O_WRONLY | O_CREAT | O_EXCL | O_APPEND, 0644), "new\n", 4);
  fputs("ready\n", stderr);
  while (access(argv[1], F_OK)) usleep(20000);
}
