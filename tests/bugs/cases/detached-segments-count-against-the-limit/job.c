// Fills ten segments of 40 MiB, one at a time, under a limit of 200 MiB. Prints how many it could.
#include <stdio.h>
#include <sys/resource.h>
#include <sys/shm.h>
int main(int argc, char **argv) {
  if (argc > 1) setrlimit(RLIMIT_AS, &(struct rlimit){200 << 20, 200 << 20});
  int id[10], n = 0;
  for (; n < 10 && (id[n] = shmget(IPC_PRIVATE, 40 << 20, 0600)) >= 0; n++) {
    char *p = shmat(id[n], 0, 0);
    if (p == (char *)-1) break;
    p[0] = 1;
    shmdt(p);
  }
  printf("%d\n", n);
  while (n--) shmctl(id[n], IPC_RMID, 0);
}
