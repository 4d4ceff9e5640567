// It unmaps a segment, attaches it again and marks it for removal. A forked worker adds to it, and the program prints the sum.
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/shm.h>
#include <sys/wait.h>
#include <unistd.h>

enum { SIZE = 1 << 20, RW = PROT_READ | PROT_WRITE };

int main(int argc, char **argv) {
  int id = shmget(IPC_PRIVATE, SIZE, 0600), go[2];
  volatile int *sum = shmat(id, 0, 0);
  if (sum == (void *)-1 || pipe(go)) return 2;
  *sum = 1;
  if (strcmp(argv[1], "munmap") ? shmdt((void *)sum) : munmap((void *)sum, SIZE)) return 2;
  sum = shmat(id, 0, 0);
  shmctl(id, IPC_RMID, 0);
  char byte;
  if (!fork()) read(go[0], &byte, 1), *sum += 2, shmdt((void *)sum), _exit(0);
  write(go[1], "", 1);
  wait(0);
  mmap(0, SIZE, RW, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  printf("%d\n", *sum);
}
