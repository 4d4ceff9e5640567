// Two threads do nothing but fill buffers with random bytes, until there is a file `go`.
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/random.h>
#include <unistd.h>
enum { ALL = 4 << 20 };
static void *fill(void *from_device) {
  char *buffer = malloc(ALL);
  int device = open("/dev/urandom", O_RDONLY);
  while (access("go", F_OK)) {
    long count = from_device ? read(device, buffer, ALL) : getrandom(buffer, ALL, 0);
    if (count != ALL) printf("%s gave %ld bytes\n", from_device ? "read" : "getrandom", count), exit(1);
  }
  return 0;
}
int main(void) {
  pthread_t other;
  pthread_create(&other, 0, fill, "");
  close(creat("started", 0600));
  fill(0), pthread_join(other, 0);
}
