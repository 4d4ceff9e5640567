// Threads make one page of a shared mapping writable at the same time, and each stores to it.
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

enum { PAGES = 128, THREADS = 4 };
static char (*pages)[4096];
static pthread_barrier_t all;

static void *store(void *own) {
  for (int page = 0; page < PAGES; page++) {
    pthread_barrier_wait(&all);
    mprotect(pages[page], 4096, PROT_READ | PROT_WRITE);
    pages[page][(long)own] = 's';
  }
  return 0;
}

int main(void) {
  int fd = open("data", O_RDWR | O_CREAT | O_TRUNC, 0600), lost = 0;
  ftruncate(fd, PAGES * 4096);
  pages = mmap(0, PAGES * 4096, PROT_READ, MAP_SHARED, fd, 0);
  pthread_t threads[THREADS];
  pthread_barrier_init(&all, 0, THREADS);
  for (long i = 0; i < THREADS; i++) pthread_create(&threads[i], 0, store, (void *)i);
  for (int i = 0; i < THREADS; i++) pthread_join(threads[i], 0);
  for (int page = 0; page < PAGES; page++)
    for (int i = 0; i < THREADS; i++) lost += pages[page][i] != 's';
  printf("%d\n", lost);
}
