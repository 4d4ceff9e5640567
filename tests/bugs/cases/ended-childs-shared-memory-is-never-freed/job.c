// A pool of two workers at a time. Each maps 8 MiB of scratch, as Python's `mmap.mmap(-1, n)` does.
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

int main(int argc, char **argv) {
  int kind = strcmp(argv[1], "shared") ? MAP_PRIVATE : MAP_SHARED, last = -1, failed = 0, status;
  for (int task = 0; task < 16; task++) {
    int ready[2], go[2];
    char byte;
    pipe(ready), pipe(go);
    if (!fork()) {
      usleep(1000);
      volatile char *scratch = mmap(0, 8 << 20, PROT_READ | PROT_WRITE, kind | MAP_ANONYMOUS, -1, 0);
      FILE *input = fopen("/dev/urandom", "r");
      if (scratch == MAP_FAILED || read(fileno(input), (char *)scratch, 8 << 20) <= 0) _exit(1);
      write(ready[1], "r", 1), read(go[0], &byte, 1);
      _exit(0);
    }
    close(ready[1]), read(ready[0], &byte, 1), close(ready[0]), close(go[0]);
    if (last >= 0) write(last, "g", 1), close(last), wait(&status), failed += status != 0;
    last = go[1];
  }
  write(last, "g", 1), wait(&status);
  printf("%d failed\n", failed + (status != 0));
}
