// It hands each worker its input in a segment that is marked for removal, and detaches its own view at once.
#include <stdio.h>
#include <string.h>
#include <sys/shm.h>
#include <sys/wait.h>
#include <unistd.h>

enum { SIZE = 8 << 20 };

int main(int argc, char **argv) {
  int early = !strcmp(argv[1], "early"), failed = 0, status, go[2];
  pipe(go);
  for (int task = 0; task < 20; task++) {
    int id = shmget(IPC_PRIVATE, SIZE, 0600);
    char byte, *input = shmat(id, 0, 0);
    shmctl(id, IPC_RMID, 0);
    memset(input, task + 1, SIZE);
    if (!fork()) usleep(1000), read(go[0], &byte, 1), _exit(input[SIZE - 1] != task + 1);
    if (early) shmdt(input);
    write(go[1], "g", 1), wait(&status), failed += status != 0;
    if (!early) shmdt(input);
  }
  printf("%d failed\n", failed);
}
