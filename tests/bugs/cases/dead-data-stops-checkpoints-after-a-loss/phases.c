// Four threads fill 160 MiB. For each byte in the file `go` they change pages: a third of them at first, and later all.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

enum { THREADS = 4, PAGES = (160 << 20) / 4096 / THREADS, WORDS = 512 };
static pthread_barrier_t barrier;

static unsigned long mix(unsigned long x) {
  x *= 0x9e3779b97f4a7c15;
  return (x ^ x >> 29) * 0xbf58476d1ce4e5b9;
}

static void *work(void *unused) {
  unsigned long *part = aligned_alloc(4096, PAGES * 4096L);
  for (long i = 0; i < PAGES * WORDS; i++) part[i] = mix(i + (long)part);
  for (int phase = 1;; phase++) {
    pthread_barrier_wait(&barrier);
    pthread_barrier_wait(&barrier);
    for (long page = 0; page < PAGES; page += phase == 1 ? 3 : 1) part[page * WORDS]++;
  }
}

int main(void) {
  pthread_t thread;
  pthread_barrier_init(&barrier, 0, THREADS + 1);
  for (int i = 0; i < THREADS; i++) pthread_create(&thread, 0, work, 0);
  for (int phase = 0;; phase++) {
    pthread_barrier_wait(&barrier);
    fprintf(stderr, "phase %d\n", phase);
    for (struct stat go; stat("go", &go) || go.st_size <= phase; usleep(20000))
      if (!access("end", F_OK)) return 0;
    pthread_barrier_wait(&barrier);
  }
}
