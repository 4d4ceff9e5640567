#include <fcntl.h>
#include <semaphore.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>
int main(int argc, char **argv) {
  char names[2][40], command[4200];
  if (argc > 1) {
    getchar();
    return sem_post(sem_open(argv[2], 0)), sem_trywait(sem_open(argv[1], 0)) == 0;
  }
  sprintf(names[0], "/lock-%d", getpid()), sprintf(names[1], "/bell-%d", getpid());
  sem_t *lock = sem_open(names[0], O_CREAT | O_EXCL, 0600, 1), *bell = sem_open(names[1], O_CREAT | O_EXCL, 0600, 0);
  sprintf(command, "%s %s %s", argv[0], names[0], names[1]);
  FILE *child = popen(command, "w");
  sem_wait(lock), fputc('\n', child);
  int got_in = pclose(child), slept_on = sem_timedwait(bell, &(struct timespec){time(0) + 2});
  sem_unlink(names[0]), sem_unlink(names[1]);
  printf("%s %s\n", got_in ? "not-excluded" : "excluded", slept_on ? "not-woken" : "woken");
}
