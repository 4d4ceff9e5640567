// Tries to take a lock, as in semop(2)'s example. Given a name, it keeps the lock until that file is there. Given -, it makes no set.
#include <stdio.h>
#include <string.h>
#include <sys/sem.h>
#include <unistd.h>
int main(int count, char **words) {
  int only_looks = count > 1 && !strcmp(words[1], "-");
  int set = semget(0x7e55, 1, only_looks ? 0 : IPC_CREAT | 0600);
  if (set < 0) return perror("semget"), 1;
  struct sembuf take[] = {{0, 0, IPC_NOWAIT}, {0, 1, SEM_UNDO}};
  puts(semop(set, take, 2) ? "busy" : "locked"), fflush(stdout);
  while (count > 1 && !only_looks && access(words[1], F_OK)) usleep(20000);
}
