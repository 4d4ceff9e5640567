// 1,024 threads each map and unmap five buffers. They do so twice, the second time under a limit that is never near.
// It gives 1 once that has taken 20 times as long as the first, and 8 s.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

enum { THREADS = 1024, ROUNDS = 5, SIZE = 1 << 20 };
static pthread_barrier_t start;
static _Atomic int done;

static double now(void) {
  struct timespec it;
  clock_gettime(CLOCK_MONOTONIC, &it);
  return it.tv_sec + it.tv_nsec / 1e9;
}

static void *work(void *unused) {
  for (int phase = 0; phase < 2; phase++) {
    pthread_barrier_wait(&start);
    for (int i = 0; i < ROUNDS; i++) {
      char *buffer = mmap(0, SIZE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
      if (buffer == MAP_FAILED) _exit(2);
      *buffer = 1, munmap(buffer, SIZE);
    }
    done++;
  }
  return 0;
}

static double phase(double most) {
  double began = now();
  done = 0, pthread_barrier_wait(&start);
  while (done < THREADS && now() - began < most) usleep(20000);
  return now() - began;
}

int main(int argc, char **argv) {
  pthread_t thread;
  pthread_barrier_init(&start, 0, THREADS + 1);
  for (int i = 0; i < THREADS; i++) if (pthread_create(&thread, 0, work, 0)) return 2;
  double free = phase(1e9);
  if (argc > 1 && setrlimit(RLIMIT_AS, &(struct rlimit){240L << 30, 240L << 30})) return 2;
  double limited = phase(free * 20 > 8 ? free * 20 : 8);
  int count = done;
  printf("all threads took %.1f s, and then %d of %d took %.1f s\n", free, count, THREADS, limited), fflush(stdout);
  _exit(count < THREADS);
}
