#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

static sem_t given, done;

static void *part(void *unused) {
  fputs("working\n", stderr);
  while (clock() < 3 * CLOCKS_PER_SEC)
    for (volatile int i = 0; i < 1000000; i++) {}
  sem_post(&done);
  return unused;
}

static void *serve(void *unused) {
  while (!sem_wait(&given)) part(unused);
  return unused;
}

int main(int argc, char **argv) {
  int has_pool = argc > 1 && !strcmp(argv[1], "pool"), masked[2];
  pthread_t thread;
  sem_init(&given, 0, 0);
  sem_init(&done, 0, 0);
  if (has_pool) {
    pthread_create(&thread, NULL, serve, NULL);
    sleep(1);
  }
  for (int i = 0; i < 2; i++) {
    masked[i] = !access("mask", F_OK);
    if (has_pool) sem_post(&given);
    else pthread_create(&thread, NULL, part, NULL);
    sem_wait(&done);
  }
  printf("%d %d\n", masked[0], masked[1]);
}
