#define _GNU_SOURCE
#include <signal.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

typedef long pair __attribute__((vector_size(16)));
static const long childs = 0x1111111122222222, parents[] = {0x1111111133333333, 0x4444444444444444};

int main(int argc, char **argv) {
  volatile long *words = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  pid_t child = fork();
  while (!child) {
    if (argc > 1)
      words[0] = words[1] = childs;
    else
      *(volatile pair *)words = (pair){childs, childs};
  }
  long torn = 0;
  for (long i = 0, end = time(NULL) + 6; !torn && time(NULL) < end; i++) {
    words[0] = words[1] = parents[i % 2];
    for (volatile int j = 0; j < 5000; j++);
    if (i % 100 == 0) usleep(100);
    long seen = words[1];
    if (seen != childs && seen != parents[i % 2]) torn = seen;
  }
  kill(child, SIGKILL);
  wait(NULL);
  if (torn)
    printf("it read %lx, which nobody stored\n", torn);
  else
    puts("all were whole");
}
