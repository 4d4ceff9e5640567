// One thread writes a message to a file. Another sees it in a mapping, and stores an answer over it.
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>
enum { ROUNDS = 100 };
static const uint64_t MESSAGE = 0x0101010101010101;
static volatile uint64_t *view;
static uint64_t step;
static pthread_barrier_t answered;

static void *answer(void *unused) {
  for (uint64_t round = 0; round < ROUNDS; round++) {
    while (*view != MESSAGE) {}
    *view = step * (round % 2 + 2);
    pthread_barrier_wait(&answered);
    pthread_barrier_wait(&answered);
  }
  return 0;
}

int main(int count, char **words) {
  int file = open("data", O_RDWR | O_CREAT | O_TRUNC, 0600), lost = 0;
  step = atoi(words[1]);
  ftruncate(file, 8);
  view = mmap(0, 8, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  *view = 0;
  pthread_barrier_init(&answered, 0, 2);
  pthread_t thread;
  pthread_create(&thread, 0, answer, 0);
  for (int round = 0; round < ROUNDS; round++) {
    uint64_t found;
    pwrite(file, &MESSAGE, 8, 0);
    pthread_barrier_wait(&answered);
    pread(file, &found, 8, 0);
    lost += found != *view;
    pthread_barrier_wait(&answered);
  }
  printf("%d answers lost\n", lost);
}
