// job MAKERS WORKERS DELAYERS: all threads compute until each has done its task, which begins when all are ready.
// A maker has made a team, and has no task. A worker must compute for 40 ms. A delayer must get through 20 ms of PAUSE.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

enum { TEAM = 16 };
static _Atomic int tasks;
static pthread_barrier_t ready;

static long cpu_ms(void) {
  struct timespec time;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1000 + time.tv_nsec / 1000000;
}

static void compute(void) {
  unsigned long x = 1;
  for (int i = 0; i < 1000000; i++) x = (x ^ x >> 29) * 0xbf58476d1ce4e5b9 + i;
  asm volatile("" : : "r"(x));
}

static void delay(long pauses) {
  while (pauses--) __builtin_ia32_pause();
}

static void *nothing(void *unused) { return 0; }

static void *keep_busy(void) {
  while (tasks) compute();
  return 0;
}

static void *maker(void *unused) {
  pthread_t team[TEAM];
  for (int i = 0; i < TEAM; i++) pthread_create(team + i, 0, nothing, 0);
  for (int i = 0; i < TEAM; i++) pthread_join(team[i], 0);
  pthread_barrier_wait(&ready);
  return keep_busy();
}

static void *worker(void *unused) {
  pthread_barrier_wait(&ready);
  for (long end = cpu_ms() + 40; cpu_ms() < end;) compute();
  tasks--;
  return keep_busy();
}

static void *delayer(void *pauses) {
  pthread_barrier_wait(&ready);
  delay((long)pauses);
  tasks--;
  return keep_busy();
}

int main(int argc, char **argv) {
  void *(*roles[])(void *) = {maker, worker, delayer};
  long pauses = 0;
  for (long end = cpu_ms() + 20; cpu_ms() < end; pauses += 10000) delay(10000);
  tasks = atoi(argv[2]) + atoi(argv[3]);
  int all = atoi(argv[1]) + tasks, made = 0;
  pthread_t threads[all];
  pthread_barrier_init(&ready, 0, all);
  for (int role = 0; role < 3; role++)
    for (int i = atoi(argv[role + 1]); i--;) pthread_create(threads + made++, 0, roles[role], (void *)pauses);
  while (made--) pthread_join(threads[made], 0);
  puts("done");
}
