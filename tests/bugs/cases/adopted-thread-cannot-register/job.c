// A thread that was made before the adoption registers its restartable sequences after it, as glibc's start_thread does.
#define _GNU_SOURCE
#include <sched.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>
static _Alignas(32) int area[8];
static _Alignas(16) char stack[1 << 16];
static volatile long may_go, result = 1;
static int start(void *unused) {
  while (!may_go) sched_yield();
  result = syscall(SYS_rseq, area, sizeof area, 0, 0x53053053);
  return 0;
}
int main(int argc, char **argv) {
  clone(start, stack + sizeof stack, CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD, 0);
  puts("ready"), fflush(stdout);
  while (access(argv[1], F_OK)) usleep(20000);
  for (may_go = 1; result == 1;) usleep(1000);
  printf("result %ld, %s\n", result, area[1] < 0 ? "no CPU" : "a CPU");
}
