#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

static void *listen_for_report(void *unused) {
  open("pipe", O_RDONLY);
  return NULL;
}

int main(int argc, char **argv) {
  pthread_t thread;
  mkfifo("pipe", 0600);
  pthread_create(&thread, NULL, listen_for_report, NULL);
  sleep(1);
  if (argc == 1 && fork()) return wait(NULL) < 0;
  puts(open("pipe", O_WRONLY | O_NONBLOCK) < 0 ? "it finds no reader" : "it finds the reader");
}
