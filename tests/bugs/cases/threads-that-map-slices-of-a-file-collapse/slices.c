// slices THREADS TASKS [read]: each task maps 64 KiB of "input" and hashes it. Prints the tasks done in 35 s, and the milliseconds.
#include <fcntl.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { SLICE = 65536, SLICES = 64 };
static int fd, each, reads;
static pthread_barrier_t start;
static atomic_int done;

static void *work(void *number) {
  unsigned long hash = (long)number;
  unsigned char buffer[SLICE];
  pthread_barrier_wait(&start);
  for (int task = 0; task < each; task++, done++) {
    off_t offset = hash % SLICES * SLICE;
    unsigned char *slice = reads ? buffer : mmap(0, SLICE, PROT_READ, MAP_PRIVATE, fd, offset);
    if (reads ? pread(fd, buffer, SLICE, offset) != SLICE : slice == MAP_FAILED) exit(1);
    for (int i = 0; i < 16 * SLICE; i++) hash = hash * 33 + slice[i % SLICE];
    if (!reads) munmap(slice, SLICE);
  }
  return (void *)hash;
}

static long now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000 + time.tv_nsec / 1000000;
}

int main(int argc, char **argv) {
  int threads = atoi(argv[1]), tasks = atoi(argv[2]);
  each = tasks / threads, reads = argc > 3, fd = open("input", O_RDONLY);
  pthread_barrier_init(&start, 0, threads + 1);
  pthread_t thread;
  for (long i = 0; i < threads; i++)
    if (pthread_create(&thread, 0, work, (void *)i)) return 1;
  pthread_barrier_wait(&start);
  long began = now();
  while (done < tasks && now() - began < 35000) usleep(20000);
  printf("%d %ld\n", done, now() - began);
}
