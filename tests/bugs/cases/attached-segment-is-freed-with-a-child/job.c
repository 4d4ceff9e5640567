// It lets go of a segment in the way that is named, and removes it while it has memory there again. Then a child ends.
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/shm.h>
#include <sys/wait.h>
#include <unistd.h>

enum { SIZE = 1 << 20 };

int main(int argc, char **argv) {
  int id = shmget(IPC_PRIVATE, SIZE, 0600), covers = !strcmp(argv[1], "covered");
  char *table = shmat(id, 0, 0);
  if (!strcmp(argv[1], "unmapped")) munmap(table, SIZE); else shmdt(table);
  table = covers ? mmap(table, SIZE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) : shmat(id, 0, 0);
  strcpy(table, "table");
  if (!covers) shmctl(id, IPC_RMID, 0);
  for (int round = 0; round < 2; round++) {
    if (!fork()) usleep(1000), shmctl(id, IPC_RMID, 0), _exit(0);
    wait(0);
  }
  puts(table);
}
