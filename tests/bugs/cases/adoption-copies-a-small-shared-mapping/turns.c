// turns FILE: waits for three posts of a semaphore in that file. With one more argument, it posts once.
#include <fcntl.h>
#include <semaphore.h>
#include <stdio.h>
#include <sys/mman.h>
int main(int argc, char **argv) {
  sem_t *turn = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, open(argv[1], O_RDWR), 0);
  if (argc > 2) return sem_post(turn);
  sem_init(turn, 1, 0);
  puts("ready"), fflush(stdout);
  for (int i = 0; i < 3; i++)
    while (sem_wait(turn)) {}
  puts("done");
}
