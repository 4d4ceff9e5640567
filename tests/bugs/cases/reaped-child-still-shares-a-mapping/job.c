// For each task a worker fills a shared page and ends by running a command. Its parent waits for it, and makes the page read-only.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

char *heap;

int main(int argc, char **argv) {
  int sum = 0;
  heap = memset(malloc(64 << 20), 1, 64 << 20);
  for (int task = 0; task < 30; task++) {
    char *result = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (!fork()) {
      usleep(1000), result[0] = 1;
      if (!strcmp(argv[1], "exec")) execl("/bin/true", "true", NULL);
      _exit(0);
    }
    wait(0);
    if (mprotect(result, 4096, PROT_READ)) return 2;
    sum += result[0];
    munmap(result, 4096);
  }
  printf("%d\n", sum);
}
