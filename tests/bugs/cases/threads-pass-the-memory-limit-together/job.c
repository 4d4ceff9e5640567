// Under a limit of 1 GiB, eight threads each ask for 600 MiB. It prints the most that were granted in any round.
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>

enum { THREADS = 8, SIZE = 600 << 20 };
static pthread_barrier_t barrier;
static pthread_mutex_t turn = PTHREAD_MUTEX_INITIALIZER;
static _Atomic int granted[50];
static int by_turns;

static void *work(void *unused) {
  for (int round = 0; round < 50; round++) {
    pthread_barrier_wait(&barrier);
    if (by_turns) pthread_mutex_lock(&turn);
    void *table = mmap(0, SIZE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (by_turns) pthread_mutex_unlock(&turn);
    granted[round] += table != MAP_FAILED;
    pthread_barrier_wait(&barrier);
    if (table != MAP_FAILED) munmap(table, SIZE);
  }
  return 0;
}

int main(int argc, char **argv) {
  pthread_t threads[THREADS];
  int most = 0;
  by_turns = !strcmp(argv[1], "by-turns");
  setrlimit(RLIMIT_AS, &(struct rlimit){1 << 30, 1 << 30});
  pthread_barrier_init(&barrier, 0, THREADS);
  for (int i = 0; i < THREADS; i++) pthread_create(&threads[i], 0, work, 0);
  for (int i = 0; i < THREADS; i++) pthread_join(threads[i], 0);
  for (int round = 0; round < 50; round++) most = granted[round] > most ? granted[round] : most;
  printf("%d\n", most);
}
