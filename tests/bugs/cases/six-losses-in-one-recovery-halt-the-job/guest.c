// guest GO: 32 threads fill 8 MiB each, wait for the file GO, and check what they wrote.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
enum { THREADS = 32, WORDS = 1 << 20 };
static pthread_barrier_t barrier;
static void *run(void *id) {
  unsigned long *words = malloc(WORDS * 8);
  for (long i = 0; i < WORDS; i++) words[i] = i * 0x9e3779b97f4a7c15 + (long)id;
  pthread_barrier_wait(&barrier);
  pthread_barrier_wait(&barrier);
  for (long i = 0; i < WORDS; i++) if (words[i] != i * 0x9e3779b97f4a7c15 + (long)id) exit(9);
  return 0;
}
int main(int argc, char **argv) {
  pthread_t threads[THREADS];
  pthread_barrier_init(&barrier, 0, THREADS + 1);
  for (long i = 0; i < THREADS; i++) pthread_create(threads + i, 0, run, (void *)i);
  pthread_barrier_wait(&barrier);
  fputs("filled\n", stderr);
  while (access(argv[1], F_OK)) usleep(50000);
  pthread_barrier_wait(&barrier);
  for (int i = 0; i < THREADS; i++) pthread_join(threads[i], 0);
  puts("right");
}
