#include <pthread.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
// At a quarter of a millisecond for each access, the turns would take about three seconds.
enum { THREADS = 2, TURNS = 5000, SECONDS = 10 };
static volatile unsigned long *counter;
static void *add(void *unused) { for (;;) __sync_fetch_and_add(counter, 1); }
int main(void) {
  counter = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (!fork()) {
    int turns = 0;
    while (!*counter) usleep(10000);
    for (time_t end = time(0) + SECONDS; turns < TURNS && time(0) < end;) {
      unsigned long seen = *counter;
      turns += __sync_bool_compare_and_swap(counter, seen, seen + 1);
    }
    return turns == TURNS ? puts("done") : printf("%d turns of %d\n", turns, TURNS), 0;
  }
  pthread_t thread;
  for (int i = 0; i < THREADS; i++) pthread_create(&thread, 0, add, 0);
  wait(0);
}
