// It has a System V semaphore that it first uses after the gate, without looking at the result.
#include <stdio.h>
#include <sys/sem.h>
#include <unistd.h>
int main(int argc, char **argv) {
  int set = semget(IPC_PRIVATE, 1, 0600);
  fprintf(stderr, "ready %d\n", set);
  while (access(argv[1], F_OK)) usleep(20000);
  semop(set, &(struct sembuf){0, 42}, 1);
  printf("result %d\n", semctl(set, 0, GETVAL));
}
