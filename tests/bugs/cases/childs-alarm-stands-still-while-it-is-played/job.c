#define _GNU_SOURCE
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

char *heap;

int main(int argc, char **argv) {
  heap = memset(malloc(2L << 30), 1, 2L << 30);
  sleep(1);
  if (!fork()) {
    if (argc > 1) usleep(1);
    alarm(1);
    for (double end = now() + 1.5; now() < end;);
    _exit(0);
  }
  int status;
  wait(&status);
  puts(status == SIGALRM ? "its alarm ended it" : "it ran past its alarm");
}
