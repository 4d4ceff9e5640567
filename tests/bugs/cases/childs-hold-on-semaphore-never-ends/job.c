#include <fcntl.h>
#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
int main(int argc, char **argv) {
  char name[40], command[4200];
  if (argc > 1) {
    sem_t *lock = sem_open(argv[1], 0);
    sem_wait(lock), puts("held"), fflush(stdout), sleep(2);
    return sem_post(lock);
  }
  sprintf(name, "/lock-%d", getpid());
  sem_t *lock = sem_open(name, O_CREAT | O_EXCL, 0600, 1);
  sprintf(command, "%s %s", argv[0], name);
  FILE *child = popen(command, "r");
  fgetc(child), sem_unlink(name);
  int failed = sem_timedwait(lock, &(struct timespec){time(0) + 15});
  puts(pclose(child) || failed ? "stuck" : "done");
}
