// Four threads fill a heap of argv[2] MiB, and three then wait. The last does as argv[1] says.
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

#define FRAME __attribute__((noinline, noclone, optimize("O1")))
#define PAGE_WORDS 512

static const char *how;
static pthread_barrier_t filled;
static pthread_mutex_t knot = PTHREAD_MUTEX_INITIALIZER;
volatile long *heap, *nowhere = (long *)24, words, never;

FRAME void extend_contig(void) { *nowhere = 1; }
FRAME void check_overlap(void) { abort(); }
FRAME void await_reads(void) { pthread_mutex_lock(&knot); }
FRAME void on_signal(int number) { (void)number; await_reads(); }

FRAME long descend(long depth) {
  volatile char room[1000] = {depth};
  return never ? 0 : descend(depth + 1) + room[0];
}

FRAME void poll_for_file(void) {
  while (access("go", F_OK)) usleep(200000);
}

FRAME void spin(void) {
  while (!never) continue;
}

static void work_for(int seconds) {
  int zeroes = open("/dev/zero", O_RDONLY);
  for (time_t end = time(0) + seconds; time(0) < end;) {
    if (!strcmp(how, "read")) {
      char byte;
      never = read(zeroes, &byte, 1);
      usleep(100000);
    } else {
      for (long i = 0; i < 10000000; i++) never = never * 31 + i;
    }
  }
}

FRAME void *assemble(void *argument) {
  long number = (long)argument;
  for (long i = number * words / 4; i < (number + 1) * words / 4; i += PAGE_WORDS) heap[i] = i + 7;
  pthread_barrier_wait(&filled);
  if (number == 0 && !strcmp(how, "poll")) raise(SIGUSR1);
  if (number < 3) await_reads();
  puts("ready");
  fflush(stdout);
  if (!strcmp(how, "secret")) prctl(PR_SET_DUMPABLE, 0);
  if (!strcmp(how, "segv") || !strcmp(how, "secret")) extend_contig();
  if (!strcmp(how, "abort")) check_overlap();
  if (!strcmp(how, "overflow")) descend(0);
  if (!strcmp(how, "wild")) ((void (*)(void))nowhere)();
  if (!strcmp(how, "exit")) exit(128 + SIGSEGV);
  if (!strcmp(how, "poll")) poll_for_file();
  if (!strcmp(how, "spin")) spin();
  if (!strcmp(how, "read") || !strcmp(how, "compute")) work_for(12);
  puts("done");
  exit(0);
}

int main(int count, char **arguments) {
  if (count != 3) return 2;
  how = arguments[1];
  words = atol(arguments[2]) << 17;
  heap = malloc(words * sizeof *heap);
  signal(SIGUSR1, on_signal);
  pthread_barrier_init(&filled, 0, 4);
  pthread_mutex_lock(&knot);
  pthread_t thread;
  for (long number = 0; number < 4; number++) pthread_create(&thread, 0, assemble, (void *)number);
  return pthread_join(thread, 0);
}
