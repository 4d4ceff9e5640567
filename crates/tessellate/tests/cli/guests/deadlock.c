// Says "ready", and waits for ever for a mutex that it holds.
#include <pthread.h>
#include <stdio.h>

pthread_mutex_t knot = PTHREAD_MUTEX_INITIALIZER;

int main(void) {
  puts("ready");
  fflush(stdout);
  pthread_mutex_lock(&knot);
  pthread_mutex_lock(&knot);
}
