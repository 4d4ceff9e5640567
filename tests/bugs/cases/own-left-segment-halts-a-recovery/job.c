// Two threads fill a System V segment, which is left for a later program. It ends once there is a file ../go, and fails if there is ../fail too.
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/shm.h>
#include <unistd.h>

enum { HALF = 32 << 20 };

static void *fill(void *at) { return memset(at, 7, HALF); }

int main(void) {
  char *table = shmat(shmget(0x7e55, 2 * HALF, IPC_CREAT | 0600), 0, 0);
  pthread_t threads[2];
  if (table == (void *)-1) return 2;
  for (int i = 0; i < 2; i++) pthread_create(threads + i, 0, fill, table + i * HALF);
  for (int i = 0; i < 2; i++) pthread_join(threads[i], 0);
  fputs("filled\n", stderr);
  while (access("../go", F_OK)) usleep(10000);
  return !access("../fail", F_OK);
}
