// grow GATE: tries to add a thread four times a second, until GATE exists.
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

static void *rest(void *nothing) {
  pause();
  return nothing;
}

int main(int argc, char **argv) {
  fputs("started\n", stderr);
  pthread_t thread;
  for (int count = 0; argc > 1 && access(argv[1], F_OK); usleep(250000))
    if (count < 60) count += !pthread_create(&thread, NULL, rest, NULL);
}
