// Says which thread takes each signal, until there is a file `end`. With a pid and a thread's id,
// it sends that thread SIGUSR1.
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static void note(int signal) {
  dprintf(1, "%d:%s\n", signal, gettid() == getpid() ? "main" : "worker");
}

static void *work(void *unused) {
  dprintf(creat("worker", 0600), "%d\n", gettid());
  while (access("end", F_OK)) usleep(20000);
  return NULL;
}

int main(int words, char **word) {
  if (words > 2) return tgkill(atoi(word[1]), atoi(word[2]), SIGUSR1);
  signal(SIGUSR1, note);
  signal(SIGTSTP, note);
  signal(SIGCONT, note);
  pthread_t worker;
  pthread_create(&worker, NULL, work, NULL);
  pthread_join(worker, NULL);
}
