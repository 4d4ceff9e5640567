#include <fcntl.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { PAGES = 4, WORDS = 512, READERS = 18 };
static volatile long (*view)[WORDS];
static atomic_long written, missed;

static void *keep_reading(void *unused) {
  for (;; usleep(20)) {
    long least = written;
    for (long page = 0; page < PAGES; page++)
      if (view[page][0] + PAGES <= least) missed++;
  }
}

int main(void) {
  int fd = open("data", O_RDWR | O_CREAT | O_TRUNC, 0600);
  ftruncate(fd, PAGES * sizeof *view);
  view = mmap(0, PAGES * sizeof *view, PROT_READ | PROT_WRITE, MAP_PRIVATE, fd, 0);
  pthread_t thread;
  for (int i = 0; i < READERS; i++) pthread_create(&thread, 0, keep_reading, 0);
  for (long n = 1, end = time(0) + 4; time(0) < end && !missed; n++) {
    pwrite(fd, &n, sizeof n, n % PAGES * sizeof *view);
    written = n;
  }
  printf("%ld\n", (long)missed);
}
