#define _GNU_SOURCE
#include <fcntl.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static char *text_of(const char *path) {
  static char text[8192];
  int fd = open(path, O_RDONLY);
  text[read(fd, text, sizeof text - 1)] = 0;
  close(fd);
  return text;
}

int main(void) {
  cpu_set_t all, one;
  int wrong = 0;
  sched_getaffinity(0, sizeof all, &all);
  for (int cpu = 0; cpu < CPU_SETSIZE; cpu++) {
    if (!CPU_ISSET(cpu, &all)) continue;
    CPU_ZERO(&one);
    CPU_SET(cpu, &one);
    sched_setaffinity(0, sizeof one, &one);
    char *field = strrchr(text_of("/proc/thread-self/stat"), ')'), row[40];
    for (int number = 2; number < 39; number++) field = strchr(field + 1, ' ');
    wrong += atoi(field) != cpu;
    sprintf(row, "Cpus_allowed_list:\t%d\n", cpu);
    wrong += !strstr(text_of("/proc/thread-self/status"), row);
  }
  printf("%d\n", wrong);
}
