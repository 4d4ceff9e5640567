// Fills its heap and forks at once. The child computes for 0.3 s, as a starved one seems to, and then runs a command.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}
int main(void) {
  size_t most = 80 << 20, rest = 40 << 20;
  char *volatile heap = malloc(most);
  memset(heap, 1, most);
  for (int round = 0; round < 4; round++) {
    // The launcher hears that under half is in use.
    usleep(2200000);
    char *volatile more = mmap(0, rest, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    memset(more, 1, rest);
    if (!fork()) {
      for (double start = now(); now() < start + 0.3;) {}
      execl("/bin/true", "true", NULL);
    }
    int status;
    wait(&status);
    if (status) return 1;
    munmap(more, rest);
  }
  puts("done");
}
