// cache THREADS FILES: while a pool waits in a read of a pipe, it writes to so many files. It keeps them open, and closes the oldest on EMFILE.
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static int tasks[2];
static void *serve(void *unused) { char task; return (void *)read(tasks[0], &task, 1); }

int main(int argc, char **argv) {
  int threads = atoi(argv[1]), files = atoi(argv[2]), kept[files], oldest = 0;
  pthread_t thread;
  if (pipe(tasks)) return 2;
  for (int i = 0; i < threads; i++) if (pthread_create(&thread, 0, serve, 0)) return 3;
  sleep(2);
  for (int i = 0; i < files; i++) {
    char name[32];
    sprintf(name, "bucket-%d", i);
    while ((kept[i] = open(name, O_WRONLY | O_CREAT | O_TRUNC, 0600)) < 0)
      if (errno != EMFILE || oldest == i || close(kept[oldest++])) return 4;
    if (write(kept[i], "x", 1) != 1) return 5;
  }
  while (oldest < files) close(kept[oldest++]);
  printf("%d\n", files);
}
