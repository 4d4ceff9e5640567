#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum { SIZE = 40 << 20 };

int main(int argc, char **argv) {
  char *block = mmap(0, SIZE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), byte;
  int ends[2];
  pipe(ends);
  memset(block, 1, SIZE);
  usleep(2500000);
  munmap(block, SIZE);
  if (argc > 1) sleep(2);
  if (!fork()) _exit(read(ends[0], &byte, 1));
  write(ends[1], "", 1);
  wait(0);
}
