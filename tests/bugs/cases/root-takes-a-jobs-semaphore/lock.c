// Tries a lock. With a file's name it first makes the lock, and then holds it until that exists.
#include <stdio.h>
#include <sys/sem.h>
#include <unistd.h>

int main(int words, char **word) {
  int set = semget(42, 1, IPC_CREAT | 0600);
  if (words > 1) semctl(set, 0, SETVAL, 1);
  if (semop(set, &(struct sembuf){0, -1, IPC_NOWAIT | SEM_UNDO}, 1)) return 1;
  fputs("locked\n", stderr);
  while (words > 1 && access(word[1], F_OK)) usleep(20000);
}
