// writers THREADS: each writes 300,000 bytes to a pipe of its own and ends. The first thread reads them in order, and prints how many came whole.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { BYTES = 300000 };
static int pipes[1000][2];
static pthread_barrier_t all;

static void *produce(void *me) {
  char *bytes = calloc(1, BYTES);
  pthread_barrier_wait(&all);
  write(pipes[(long)me][1], bytes, BYTES);
  close(pipes[(long)me][1]);
  return 0;
}

int main(int argc, char **argv) {
  static char bytes[BYTES];
  long count = atol(argv[1]), whole = 0;
  pthread_t thread;
  pthread_barrier_init(&all, 0, count + 1);
  for (long i = 0; i < count; i++) if (pipe(pipes[i]) || pthread_create(&thread, 0, produce, (void *)i)) return 2;
  pthread_barrier_wait(&all);
  fputs("started\n", stderr);
  sleep(2);
  for (long i = 0, sum = 0, got; i < count; i++, whole += sum == BYTES, sum = 0)
    while ((got = read(pipes[i][0], bytes, BYTES)) > 0) sum += got;
  printf("%ld\n", whole);
}
