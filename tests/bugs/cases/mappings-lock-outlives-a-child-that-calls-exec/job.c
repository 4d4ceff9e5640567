// Each worker locks and maps an index, and ends by running a command. Its parent waits for it, and then tries the lock.
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

char *heap;

int main(int argc, char **argv) {
  int busy = 0;
  heap = memset(malloc(64 << 20), 1, 64 << 20);
  for (int task = 0; task < 10; task++) {
    if (!fork()) {
      usleep(1000);
      int index = open("index", O_RDONLY);
      flock(index, LOCK_EX);
      if (!strcmp(argv[1], "mapped")) mmap(0, 1 << 20, PROT_READ, MAP_PRIVATE, index, 0);
      close(index);
      execl("/bin/true", "true", NULL);
    }
    wait(0);
    int index = open("index", O_RDONLY);
    busy += flock(index, LOCK_EX | LOCK_NB) != 0;
    close(index);
  }
  printf("%d\n", busy);
}
