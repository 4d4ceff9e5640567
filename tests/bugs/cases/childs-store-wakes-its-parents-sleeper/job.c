#include <linux/futex.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

static volatile int words[4096] = {[2048] = 5};

static void *sleeper(void *unused) { return (void *)syscall(SYS_futex, words + 2048, FUTEX_WAIT_PRIVATE, 5, NULL); }

int main(int argc, char **argv) {
  pthread_t thread;
  pthread_create(&thread, 0, sleeper, 0);
  sleep(1);
  if (!fork()) {
    if (argc == 1) words[2049] = 1;
    _exit(0);
  }
  wait(0);
  sleep(1);
  printf("the wake found %ld\n", syscall(SYS_futex, words + 2048, FUTEX_WAKE_PRIVATE, 1));
}
