// trial MEBIBYTES [read]: fills a heap, and forks a child that changes a word of each page and exits.
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

int main(int argc, char **argv) {
  long words = atol(argv[1]) << 17, sum = 0;
  volatile long *heap = malloc(words * 8);
  for (long i = 0; i < words; i += 512) heap[i] = i + 1;
  pid_t child = fork();
  if (child == 0) {
    for (long i = 0; i < words; i += 512) sum += argc > 2 ? heap[i] : heap[i]++;
    _exit(sum == 0);
  }
  int status;
  if (child < 0 || waitpid(child, &status, 0) < 0 || status) return 1;
  for (long i = 0; i < words; i += 512)
    if (heap[i] != i + 1) return 2;
  puts("right");
}
