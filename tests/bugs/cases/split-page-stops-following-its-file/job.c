#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

static volatile long *view;

static void *keep_reading(void *unused) {
  for (;;) view[0];
}

int main(void) {
  int fd = open("data", O_RDWR | O_CREAT | O_TRUNC, 0600);
  ftruncate(fd, 4096);
  view = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE, fd, 0);
  pthread_t thread;
  for (int i = 0; i < 3; i++) pthread_create(&thread, 0, keep_reading, 0);
  long missed = 0;
  for (long n = 1, end = time(0) + 4; time(0) < end && !missed; n++) {
    pwrite(fd, &n, sizeof n, 256 * sizeof n);
    if (view[256] != n) missed = n;
  }
  printf("%ld\n", missed);
}
