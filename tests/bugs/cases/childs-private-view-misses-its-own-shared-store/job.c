#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

int main(int argc, char **argv) {
  int size = 1 << 20, file = open("data", O_RDWR | O_CREAT | O_TRUNC, 0600);
  if (ftruncate(file, size)) return 2;
  volatile char *own = mmap(0, size, PROT_READ, MAP_PRIVATE, file, 0), *shared = NULL;
  if (argc > 1) shared = mmap(0, size, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (fork()) return wait(0) < 0;
  usleep(10);
  int before = own[0];
  if (!shared) shared = mmap(0, size, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  shared[0] = 1;
  printf("the private mapping shows %d, then %d\n", before, own[0]);
}
