// A forked child uses a second in the way that is named, and then runs `true`. Its parent says how much time it was told of.
#include <stdio.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static void spin(void) {
  for (volatile int i = 0; i < 20000000; i++) {}
}

static void compute(void) {
  while (clock() < CLOCKS_PER_SEC) spin();
}

static long await_child(void) {
  struct rusage used;
  wait4(-1, 0, 0, &used);
  return (used.ru_utime.tv_sec + used.ru_stime.tv_sec) * 1000 + (used.ru_utime.tv_usec + used.ru_stime.tv_usec) / 1000;
}

int main(int argc, char **argv) {
  const char *way = argv[1];
  if (!strcmp(way, "compute")) return compute(), 0;
  if (!fork()) {
    if (!strcmp(way, "exit")) compute(), _exit(0);
    if (!strcmp(way, "itself")) compute();
    else if (fork()) {
      long told = await_child();
      if (!strcmp(way, "brief")) return printf("%ld\n", told), 0;
    } else if (!strcmp(way, "command")) execl(argv[0], argv[0], "compute", NULL);
    else if (!strcmp(way, "brief")) spin(), _exit(0);
    else compute(), _exit(0);
    execl("/nowhere/true", "true", NULL);
    execlp("true", "true", NULL);
  }
  long told = await_child();
  if (strcmp(way, "brief")) printf("%ld\n", told);
}
