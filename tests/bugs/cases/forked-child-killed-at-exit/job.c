// Sends numbers to a forked child, and ends.
#include <stdio.h>
#include <time.h>
#include <unistd.h>
int main(void) {
  int ends[2], parent = getpid(), sum = 0, n;
  pipe(ends);
  if (fork()) {
    for (n = 1; n <= 1000; n++) write(ends[1], &n, sizeof n);
    return 3;
  }
  close(ends[1]);
  while (read(ends[0], &n, sizeof n) > 0) sum += n;
  for (time_t end = time(0) + 8; time(0) < end;) {}
  fprintf(fopen("result", "w"), "sum %d orphan %d\n", sum, getppid() != parent);
}
