// For each task a worker fills a shared page and runs a command. Its parent makes the page read-only once that has begun.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

char *heap;

int main(int argc, char **argv) {
  int sum = 0, begun[2];
  heap = memset(malloc(64 << 20), 1, 64 << 20);
  for (int task = 0; task < 30; task++) {
    char byte, *result = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (pipe2(begun, O_CLOEXEC)) return 2;
    if (!fork()) usleep(1000), result[0] = 1, execl("/bin/true", "true", NULL), _exit(2);
    close(begun[1]), read(begun[0], &byte, 1), close(begun[0]);
    if (!strcmp(argv[1], "reaped")) wait(0);
    if (mprotect(result, 4096, PROT_READ)) return 2;
    sum += result[0];
    wait(0), munmap(result, 4096);
  }
  printf("%d\n", sum);
}
