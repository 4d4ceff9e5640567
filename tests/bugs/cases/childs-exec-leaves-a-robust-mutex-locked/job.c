#define _GNU_SOURCE
#include <errno.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

int main(int argc, char **argv) {
  pthread_mutex_t *lock = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  pthread_mutexattr_t kind;
  pthread_mutexattr_init(&kind);
  pthread_mutexattr_setpshared(&kind, PTHREAD_PROCESS_SHARED);
  pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST);
  pthread_mutex_init(lock, &kind);
  if (!fork()) {
    pthread_mutex_lock(lock);
    if (argc == 1) execl("/bin/true", "true", NULL);
    _exit(0);
  }
  wait(NULL);
  struct timespec limit = {time(NULL) + 3};
  puts(pthread_mutex_timedlock(lock, &limit) == EOWNERDEAD ? "its owner is found dead" : "it stays locked");
}
