#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

static char *copy, large[1 << 20];
static int source, is_stored;
static pthread_barrier_t both;

// The store is a call, which fails if the other thread has been quicker.
static void *store(void *_) {
  for (;;) {
    pthread_barrier_wait(&both);
    mprotect(copy, 1, PROT_READ | PROT_WRITE);
    is_stored = pread(source, copy, 1, 0) == 1;
    pthread_barrier_wait(&both);
  }
}

// Makes the others wait for their turns.
static void *hinder(void *_) {
  int fd = memfd_create("large", 0);
  ftruncate(fd, sizeof large);
  mmap(0, sizeof large, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  for (;;) pwrite(fd, large, sizeof large, 0);
}

int main(void) {
  pthread_t thread;
  int stored = 0, lost = 0;
  write(source = open("source", O_RDWR | O_CREAT | O_TRUNC, 0600), "s", 1);
  pthread_barrier_init(&both, 0, 2);
  pthread_create(&thread, 0, store, 0);
  pthread_create(&thread, 0, hinder, 0);
  pthread_create(&thread, 0, hinder, 0);
  for (time_t end = time(0) + 5; time(0) < end;) {
    int fd = memfd_create("file", 0);
    write(fd, "o", 1);
    copy = mmap(0, 1, PROT_NONE, MAP_PRIVATE, fd, 0);
    pthread_barrier_wait(&both);
    usleep(1000);
    mprotect(copy, 1, PROT_READ);
    pthread_barrier_wait(&both);
    pwrite(fd, "n", 1, 0);
    stored += is_stored, lost += is_stored && *copy != 's';
    munmap(copy, 1), close(fd);
  }
  printf("%d of %d stores were lost\n", lost, stored);
  return lost > 0;
}
