// Writes to a pipe with one call. Once there is a file `go`, another thread closes that descriptor, and reads it all.
#include <pthread.h>
#include <stdio.h>
#include <sys/time.h>
#include <unistd.h>
static char buffer[1 << 20];
static int ends[2];
static void *reader(void *unused) {
  char part[4096];
  while (access("go", F_OK)) usleep(20000);
  close(ends[1]);
  while (read(ends[0], part, sizeof part) > 0) {}
  return 0;
}
static struct itimerval hour = {{0, 0}, {3600, 0}};
int main(void) {
  pthread_t other;
  // A timer on CPU time cannot be adopted, and shows only after the stop.
  pipe(ends), setitimer(ITIMER_VIRTUAL, &hour, 0), pthread_create(&other, 0, reader, 0);
  long count = write(ends[1], buffer, sizeof buffer);
  printf("%ld of %zu bytes were written\n", count, sizeof buffer);
  return count != sizeof buffer;
}
