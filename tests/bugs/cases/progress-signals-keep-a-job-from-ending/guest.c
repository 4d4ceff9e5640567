// A search with a time limit, which tells its progress on SIGUSR1 as dd does.
#include <signal.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>

static void tell(int signal) { write(2, "searching\n", 10); }

int main(void) {
  signal(SIGUSR1, tell);
  time_t end = time(0) + 10;
  fputs("begun\n", stderr);
  while (time(0) < end) usleep(1000);
  puts("done");
}
