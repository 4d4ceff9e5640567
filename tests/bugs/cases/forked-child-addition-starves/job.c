#include <pthread.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>
enum { BEATS = 3000 };
static struct { volatile unsigned beat, next; volatile unsigned long count, sum; } *shared;
static void report(unsigned long count, unsigned sum) {
  __sync_fetch_and_add(&shared->count, count), __sync_fetch_and_add(&shared->sum, sum);
}
static void *draw(void *unused) {
  unsigned long count = 0, sum = 0;
  for (; shared->beat < BEATS; count++) sum += __sync_fetch_and_add(&shared->next, 1);
  return report(count, sum), NULL;
}
int main(void) {
  shared = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (!fork()) {
    unsigned sum = 0;
    usleep(200000);
    for (int i = 1; i <= BEATS; i++) sum += __sync_fetch_and_add(&shared->next, 1), shared->beat = i;
    report(BEATS, sum), _exit(0);
  }
  pthread_t threads[THREADS];
  for (int i = 0; i < THREADS; i++) pthread_create(&threads[i], 0, draw, 0);
  for (int i = 0; i < THREADS; i++) pthread_join(threads[i], 0);
  wait(0);
  unsigned long count = shared->count;
  unsigned sum = (__int128)count * (count - 1) / 2;
  puts(shared->next == (unsigned)count && (unsigned)shared->sum == sum ? "right" : "wrong");
}
