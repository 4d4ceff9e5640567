#include <stdio.h>
#include <sys/mman.h>
#include <sys/shm.h>

int main(void) {
  int id = shmget(IPC_PRIVATE, 1 << 20, 0600), rights = PROT_READ | PROT_WRITE;
  volatile char *table = shmat(id, 0, 0);
  if (table == (void *)-1 || shmctl(id, IPC_RMID, 0)) return 2;
  if (mmap((void *)table, 1 << 20, rights, MAP_SHARED | MAP_ANONYMOUS | MAP_FIXED, -1, 0) != table) return 2;
  *table = 8;
  shmdt((void *)table);
  *(char *)mmap(0, 1 << 20, rights, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) = 9;
  printf("%d\n", *table);
}
