// Writes to a pipe with one call. Once there is a file `go`, another thread closes that descriptor, and reads it all.
#include <pthread.h>
#include <stdio.h>
#include <sys/eventfd.h>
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
int main(void) {
  pthread_t other;
  // An eventfd cannot be adopted.
  pipe(ends), eventfd(0, 0), pthread_create(&other, 0, reader, 0);
  long count = write(ends[1], buffer, sizeof buffer);
  printf("%ld of %zu bytes were written\n", count, sizeof buffer);
  return count != sizeof buffer;
}
