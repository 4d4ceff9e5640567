// figures GATE: four threads read one table of 48 MiB, and then each in turn rewrites it. Later 32 MiB more
// are used and freed, with no look in between. Prints what it is told at each stage, in MiB.
#define _GNU_SOURCE
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>
enum { THREADS = 4, TABLE = 48 << 20, SCRATCH = 8 << 20 };
static char *table, *scratch[THREADS];
static pthread_barrier_t step;
static char *map(long len) { return mmap(0, len, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0); }
static long field(const char *file, const char *before, int skipped) {
  char text[4096] = "", *at;
  FILE *in = fopen(file, "r");
  fread(text, 1, sizeof text - 1, in), fclose(in);
  for (at = strstr(text, before) + strlen(before); skipped--;) at = strchr(at, ' ') + 1;
  return atol(at);
}
static void tell(const char *stage) {
  struct rusage self, thread;
  printf("%s-VmRSS %ld\n", stage, field("/proc/self/status", "VmRSS:", 0) >> 10);
  printf("%s-VmHWM %ld\n", stage, field("/proc/self/status", "VmHWM:", 0) >> 10);
  printf("%s-statm %ld\n", stage, field("/proc/self/statm", "", 1) >> 8);
  printf("%s-stat %ld\n", stage, field("/proc/self/stat", ") ", 21) >> 8);
  getrusage(RUSAGE_SELF, &self), getrusage(RUSAGE_THREAD, &thread);
  printf("%s-self %ld\n%s-thread %ld\n", stage, self.ru_maxrss >> 10, stage, thread.ru_maxrss >> 10);
}
static void meet(void) { pthread_barrier_wait(&step); }
static void *work(void *arg) {
  long me = (long)arg;
  for (long at = 0; at < TABLE; at += 4096) if (table[at] != 1) abort();
  meet(), meet();
  for (int turn = 0; turn < THREADS; turn++, meet()) if (turn == me) memset(table, 2 + me, TABLE);
  meet();
  memset(scratch[me] = map(SCRATCH), 1, SCRATCH);
  return 0;
}
int main(int argc, char **argv) {
  pthread_t thread[THREADS];
  memset(table = map(TABLE), 1, TABLE);
  pthread_barrier_init(&step, 0, THREADS + 1);
  for (long i = 0; i < THREADS; i++) pthread_create(&thread[i], 0, work, (void *)i);
  meet(), tell("copied"), meet();
  for (int turn = 0; turn < THREADS; turn++) meet();
  tell("moved"), meet();
  for (int i = 0; i < THREADS; i++) pthread_join(thread[i], 0);
  for (int i = 0; i < THREADS; i++) munmap(scratch[i], SCRATCH);
  fputs("freed\n", stderr);
  while (access(argv[1], F_OK)) usleep(20000);
  tell("freed");
}
