// Preloaded into a launcher. While the directory $HOLD exists, the copy of a segment waits after its first piece, and makes $HOLD/held.
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <sys/shm.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int shmget(key_t key, size_t size, int flags) {
  char held[4200];
  sprintf(held, "%s/held", getenv("HOLD"));
  if (size && !(flags & IPC_CREAT) && !mkdir(held, 0777))
    while (!access(held, F_OK)) usleep(10000);
  return syscall(SYS_shmget, key, size, flags);
}
