#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { PAGES = 8, WORDS = 512 };
static volatile long (*view)[WORDS];

static void *keep_reading(void *page) {
  for (;;) view[(long)page][0], usleep(20);
}

int main(void) {
  int fd = open("data", O_RDWR | O_CREAT | O_TRUNC, 0600), missed = 0;
  ftruncate(fd, PAGES * sizeof *view);
  view = mmap(0, PAGES * sizeof *view, PROT_READ | PROT_WRITE, MAP_PRIVATE, fd, 0);
  pthread_t thread;
  for (long page = 0; page < 4; page++) pthread_create(&thread, 0, keep_reading, (void *)page);
  for (long n = 1, end = time(0) + 3; time(0) < end; n++) {
    long page = n % PAGES, old = -n;
    pwrite(fd, &old, sizeof n, page * sizeof *view), pwrite(fd, &n, sizeof n, page * sizeof *view);
    missed += view[page][0] != n;
  }
  printf("%d\n", missed);
}
