// Two threads do nothing but fill buffers with random bytes, until there is a file `go`.
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/uio.h>
#include <unistd.h>
enum { ALL = 4 << 20 };
static void *fill(void *is_plain) {
  char *buffer = malloc(ALL);
  int device = open("/dev/urandom", O_RDONLY);
  while (access("go", F_OK)) {
    long count = is_plain ? pread(device, buffer, ALL, 0) : readv(device, &(struct iovec){buffer, ALL}, 1);
    if (count != ALL) printf("%s gave %ld bytes\n", is_plain ? "pread" : "readv", count), exit(1);
  }
  return 0;
}
int main(void) {
  pthread_t other;
  pthread_create(&other, 0, fill, "");
  close(creat("started", 0600));
  fill(0), pthread_join(other, 0);
}
