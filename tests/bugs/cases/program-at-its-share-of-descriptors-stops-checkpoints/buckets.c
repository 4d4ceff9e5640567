// buckets THREADS: keeps 740 files open, or as many as it may. Then a pool waits in a read of a pipe, and all wait for the file `go`.
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static int tasks[2];
static void *serve(void *unused) { char task; return (void *)read(tasks[0], &task, 1); }

int main(int argc, char **argv) {
  int count = 0, file;
  char name[32];
  pthread_t thread;
  if (pipe(tasks)) return 2;
  for (; count < 740 && (sprintf(name, "bucket-%d", count), (file = open(name, O_WRONLY | O_CREAT, 0600)) >= 0); count++) write(file, "x", 1);
  for (int i = atoi(argv[1]); i > 0; i--) if (pthread_create(&thread, 0, serve, 0)) return 3;
  sleep(2);
  fprintf(stderr, "ready with %d files\n", count);
  while (access("go", F_OK)) usleep(100000);
}
