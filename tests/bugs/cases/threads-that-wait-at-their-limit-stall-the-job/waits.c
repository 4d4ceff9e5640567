// waits THREADS: they wait in six kinds of call until `go` exists, and are then woken. Prints how many were made, and how many got the right answer.
#define _GNU_SOURCE
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <time.h>
#include <unistd.h>

enum { PIPE, COUNTER, POLL, EPOLL, TIME_OUT, SIGNAL, KINDS };
static int tasks[2], bell[2], counter, set;
static sigset_t wanted;

static double now(void) {
  struct timespec it;
  clock_gettime(CLOCK_MONOTONIC, &it);
  return it.tv_sec + it.tv_nsec / 1e9;
}

static long wait_in(long kind) {
  long value;
  double began = now();
  switch (kind) {
    case PIPE: return read(tasks[0], &value, 1) == 1;
    case COUNTER: return read(counter, &value, 8) == 8;
    case POLL: return poll(&(struct pollfd){bell[0], POLLIN}, 1, -1) == 1;
    case EPOLL: return epoll_wait(set, &(struct epoll_event){0}, 1, -1) == 1;
    case TIME_OUT: return poll(&(struct pollfd){tasks[1], POLLPRI}, 1, 3000) == 0 && now() - began > 2.9;
    default: return sigwaitinfo(&wanted, 0) == SIGUSR1;
  }
}
static void *serve(void *kind) { return (void *)wait_in((long)kind); }

int main(int argc, char **argv) {
  long count = atoi(argv[1]), made = 0, right = 0, one = 1;
  pthread_t threads[count];
  sigaddset(&wanted, SIGUSR1), sigprocmask(SIG_BLOCK, &wanted, 0);
  pipe(tasks), pipe(bell), counter = eventfd(0, EFD_SEMAPHORE), set = epoll_create1(0);
  epoll_ctl(set, EPOLL_CTL_ADD, bell[0], &(struct epoll_event){EPOLLIN});
  while (made < count && !pthread_create(threads + made, 0, serve, (void *)(made % KINDS))) made++;
  fputs("made\n", stderr);
  while (access("go", F_OK)) usleep(50000);
  for (long i = 0; i < made; i++) {
    if (i % KINDS == PIPE) write(tasks[1], "x", 1);
    if (i % KINDS == COUNTER) write(counter, &one, 8);
    if (i % KINDS == SIGNAL) pthread_kill(threads[i], SIGUSR1);
  }
  write(bell[1], "x", 1);
  for (long i = 0; i < made; i++) { void *is_right; pthread_join(threads[i], &is_right); right += (long)is_right; }
  printf("%ld %ld\n", made, right);
}
