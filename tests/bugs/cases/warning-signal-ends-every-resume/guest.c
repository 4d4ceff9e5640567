// It gives up when it is warned that its time is nearly over.
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static volatile sig_atomic_t is_warned;
static void note(int signal) { is_warned = 1; }

int main(void) {
  signal(SIGUSR1, note);
  fputs("begun\n", stderr);
  for (int step = 0; step < 100; step++) {
    if (is_warned) return fputs("out of time\n", stderr), 3;
    usleep(50000);
  }
  puts("done");
}
