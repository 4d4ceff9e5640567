// Fills 40 MiB, waits for the file "gate", and then forks a child that reads a byte from it.
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

enum { SIZE = 40 << 20 };
char *heap;

int main(void) {
  char byte;
  int ends[2], status;
  memset(heap = malloc(SIZE), 1, SIZE);
  close(creat("filled", 0600));
  while (access("gate", F_OK)) usleep(50000);
  if (pipe(ends)) return 1;
  if (!fork()) _exit(read(ends[0], &byte, 1) != 1);
  return write(ends[1], "", 1) != 1 || wait(&status) < 0 || status;
}
