// shrinks THREADS FIRST [stay]: a pool's threads wait for a task in a read of one pipe. FIRST get theirs early, and end. Then the rest do.
// With `stay`, none ends before all have had their tasks.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static int tasks[2], stays;
static pthread_barrier_t all;

static void *serve(void *unused) {
  char task;
  long got = read(tasks[0], &task, 1);
  if (stays) pthread_barrier_wait(&all);
  return (void *)got;
}

int main(int argc, char **argv) {
  int count = atoi(argv[1]), first = atoi(argv[2]);
  pthread_t threads[count];
  stays = argc > 3;
  pthread_barrier_init(&all, 0, count);
  if (pipe(tasks)) return 2;
  for (int i = 0; i < count; i++) if (pthread_create(threads + i, 0, serve, 0)) return 3;
  for (int i = 0; i < count; i++) {
    if (i == 0 || i == first) sleep(2);
    write(tasks[1], "x", 1);
  }
  long done = 0;
  for (int i = 0; i < count; i++) { void *one; pthread_join(threads[i], &one); done += (long)one; }
  printf("%ld\n", done);
}
