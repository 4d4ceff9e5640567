// A thread confines itself to the last core. Later it saves its mask, and sets that again.
#define _GNU_SOURCE
#include <fcntl.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(void) {
  cpu_set_t cores;
  int last = CPU_SETSIZE - 1;
  sched_getaffinity(0, sizeof cores, &cores);
  if (CPU_COUNT(&cores) < 3) return 2;
  while (!CPU_ISSET(last, &cores)) last--;
  CPU_ZERO(&cores);
  CPU_SET(last, &cores);
  if (!getenv("CONTROL")) sched_setaffinity(0, sizeof cores, &cores);
  close(creat("begun", 0600));
  while (access("go", F_OK)) usleep(50000);
  sched_getaffinity(0, sizeof cores, &cores);
  if (sched_setaffinity(0, sizeof cores, &cores)) return perror("sched_setaffinity"), 3;
}
