// It fills a segment, lets go of it, and attaches it again.
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/shm.h>

enum { SIZE = 1 << 20 };

int main(int argc, char **argv) {
  int id = shmget(IPC_PRIVATE, SIZE, 0600);
  char *table = shmat(id, 0, 0);
  strcpy(table, "table");
  if (!strcmp(argv[1], "protected")) mprotect(table, SIZE, PROT_READ);
  if (!strcmp(argv[1], "unmapped")) munmap(table, SIZE);
  else if (!strcmp(argv[1], "replaced")) mmap(table, SIZE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
  else shmdt(table);
  strcpy(mmap(0, SIZE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), "other");
  table = shmat(id, 0, 0);
  shmctl(id, IPC_RMID, 0);
  if (table == (char *)-1) return 2;
  table[5] = '!';
  puts(table);
}
