// A helper with a limit of its own lives until `go` appears. Then the program starts threads, limits itself, and has each ask for too much.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

enum { THREADS = 8 };
static const struct rlimit limit = {500 << 20, 500 << 20};
static pthread_barrier_t barrier;
static _Atomic int granted;

static void *work(void *unused) {
  pthread_barrier_wait(&barrier), pthread_barrier_wait(&barrier);
  granted += mmap(0, 600 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) != MAP_FAILED;
  return 0;
}

int main(void) {
  pthread_t threads[THREADS];
  if (!fork()) {
    setrlimit(RLIMIT_AS, &limit), usleep(1000);
    fclose(fopen("ready", "w"));
    while (access("go", F_OK)) usleep(20000);
    _exit(0);
  }
  wait(0);
  pthread_barrier_init(&barrier, 0, THREADS + 1);
  for (int i = 0; i < THREADS; i++) pthread_create(&threads[i], 0, work, 0);
  pthread_barrier_wait(&barrier);
  setrlimit(RLIMIT_AS, &limit);
  pthread_barrier_wait(&barrier);
  for (int i = 0; i < THREADS; i++) pthread_join(threads[i], 0);
  printf("%d\n", granted);
}
