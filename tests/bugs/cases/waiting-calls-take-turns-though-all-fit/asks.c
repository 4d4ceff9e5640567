// asks THREADS SECONDS: each thread waits for requests on a pipe of its own. The first asks one after another, at random, and waits for the answer.
// Prints how many it was given.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static int requests[1000][2], answers[2];

static void *serve(void *me) {
  for (char it; read(requests[(long)me][0], &it, 1) == 1;) write(answers[1], &it, 1);
  return 0;
}

int main(int argc, char **argv) {
  long count = atol(argv[1]), asked = 0;
  pthread_t thread;
  char it;
  if (pipe(answers)) return 2;
  for (long i = 0; i < count; i++) if (pipe(requests[i]) || pthread_create(&thread, 0, serve, (void *)i)) return 3;
  sleep(1);
  for (time_t end = time(0) + atoi(argv[2]); time(0) < end; asked++)
    if (write(requests[rand() % count][1], "x", 1) != 1 || read(answers[0], &it, 1) != 1) return 4;
  printf("%ld\n", asked);
}
