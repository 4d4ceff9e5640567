#define _GNU_SOURCE
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static volatile int has_ended;

static void note(int number) { has_ended = 1; }

int main(int argc, char **argv) {
  int ends[2], total = 0;
  static char bytes[4000];
  sigset_t set, none;
  sigemptyset(&none);
  sigemptyset(&set);
  sigaddset(&set, SIGCHLD);
  sigprocmask(SIG_BLOCK, &set, NULL);
  signal(SIGCHLD, note);
  pipe(ends);
  struct pollfd input = {ends[0], POLLIN};
  if (!fork()) {
    write(ends[1], bytes, sizeof bytes);
    while (argc > 1 && poll(&input, 1, 0)) usleep(1000);
    _exit(0);
  }
  usleep(100000);
  while (!has_ended)
    if (ppoll(&input, 1, NULL, &none) > 0) total += read(ends[0], bytes, 100);
  printf("%d bytes were read\n", total);
}
