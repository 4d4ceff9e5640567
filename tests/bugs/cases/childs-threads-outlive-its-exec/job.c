#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

static int file;
static volatile int enough;

static void *append(void *unused) {
  while (!enough) write(file, "a", 1);
  return NULL;
}

int main(int argc, char **argv) {
  int late = 0;
  for (int i = 0; i < 150 && !late; i++) {
    file = open("log", O_RDWR | O_CREAT | O_TRUNC | O_APPEND, 0644);
    if (!fork()) {
      pthread_t threads[4];
      dup2(file, 1);
      for (int j = 0; j < 4; j++) pthread_create(threads + j, NULL, append, NULL);
      usleep(5000);
      enough = argc > 1;
      for (int j = 0; j < 4 && enough; j++) pthread_join(threads[j], NULL);
      execl("/bin/sh", "sh", "-c", "printf b", NULL);
      _exit(1);
    }
    wait(NULL);
    char last;
    pread(file, &last, 1, lseek(file, 0, SEEK_END) - 1);
    late = last != 'b';
    close(file);
  }
  puts(late ? "an old thread wrote after the new program" : "the new program wrote last");
}
