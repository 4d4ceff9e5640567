// A thread sleeps on a futex that never changes. Each time it has had 300 ms to get there, the main thread wakes it.
#include <linux/futex.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>

static int word;

static void *sleeper(void *unused) {
  for (;;) syscall(SYS_futex, &word, FUTEX_WAIT_PRIVATE, 0, 0, 0, 0);
}

int main(void) {
  pthread_t thread;
  int rounds = 0;
  pthread_create(&thread, 0, sleeper, 0), sleep(1);
  while (rounds < 60 && syscall(SYS_futex, &word, FUTEX_WAKE_PRIVATE, 1, 0, 0, 0) == 1) rounds++, usleep(300000);
  puts(rounds == 60 ? "found" : "missed");
}
