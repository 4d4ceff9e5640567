// Gives itself a second of CPU time, and uses next to none. Each of its 100 children computes for 20 ms or so.
#include <signal.h>
#include <stdio.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static volatile sig_atomic_t is_out_of_time;
static void on_limit(int signal) { is_out_of_time = 1; }

int main(int argc, char **argv) {
  int done = 0;
  signal(SIGXCPU, on_limit);
  if (argc == 1) setrlimit(RLIMIT_CPU, &(struct rlimit){1, 1000});
  for (; done < 100 && !is_out_of_time; done++) {
    if (!fork()) {
      for (unsigned long i = 0, x = 1; i < 20000000; i++) asm volatile("imul %0, %0" : "+r"(x));
      _exit(0);
    }
    wait(0);
  }
  struct rusage theirs;
  getrusage(RUSAGE_CHILDREN, &theirs);
  // Two billion multiplications take longer than this.
  if (done == 100 && theirs.ru_utime.tv_sec == 0 && theirs.ru_utime.tv_usec < 200000) puts("no time of the children for");
  printf("%d parts\n", done);
  fprintf(stderr, "the parent's clock reads %.1f s\n", (double)clock() / CLOCKS_PER_SEC);
}
