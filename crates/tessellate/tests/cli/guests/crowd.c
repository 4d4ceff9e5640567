// Threads that fight over one variable and one mutex, with a secret beside both and on every stack.
// It says "ready", and goes on until its input ends.
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

#define THREADS 6
#define SECRET "GATTACAGATTACAGATTACA"

_Alignas(4096) struct { atomic_long count; char secret[4088]; } shared_counter = {0, SECRET};
_Alignas(4096) pthread_mutex_t big_lock = PTHREAD_MUTEX_INITIALIZER;
_Alignas(4096) atomic_int done;

__attribute__((noinline)) void *bump_counter(void *unused) {
  while (!done) shared_counter.count++;
  return unused;
}

__attribute__((noinline)) void *take_turns(void *unused) {
  volatile char secret[] = SECRET;
  while (!done && secret[0]) {
    pthread_mutex_lock(&big_lock);
    // Long enough that the lock's own page moves far less than the counter's.
    usleep(40000);
    pthread_mutex_unlock(&big_lock);
  }
  return unused;
}

int main(void) {
  pthread_t threads[THREADS];
  for (int i = 0; i < THREADS; i++)
    pthread_create(&threads[i], NULL, i < 3 ? bump_counter : take_turns, NULL);
  puts("ready");
  fflush(stdout);
  while (getchar() != EOF) {}
  done = 1;
  for (int i = 0; i < THREADS; i++) pthread_join(threads[i], NULL);
  puts("agreed");
}
