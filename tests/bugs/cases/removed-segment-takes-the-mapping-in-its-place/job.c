// It lets go of a segment, maps a table where that was, and only then removes the segment. It prints the table's first word.
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/shm.h>

enum { SIZE = 1 << 20, PLAIN = MAP_PRIVATE | MAP_ANONYMOUS, RW = PROT_READ | PROT_WRITE };

int main(int argc, char **argv) {
  int id = shmget(IPC_PRIVATE, SIZE, 0600), is_early = !strcmp(argv[2], "early");
  void *place = shmat(id, 0, 0);
  if (place == (void *)-1) return 2;
  if (strcmp(argv[1], "munmap") ? shmdt(place) : munmap(place, SIZE)) return 2;
  if (is_early) shmctl(id, IPC_RMID, 0);
  volatile int *table = mmap(place, SIZE, RW, PLAIN | MAP_FIXED, -1, 0);
  if (table == MAP_FAILED) return 3;
  *table = 8;
  if (!is_early) shmctl(id, IPC_RMID, 0);
  volatile int *other = mmap(0, SIZE, RW, PLAIN, -1, 0);
  *other = 9;
  printf("%d\n", *table);
}
