#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

static volatile char *view;
static volatile int has_forked, has_seen;

static void *poll_mapping(void *unused) {
  while (!has_forked) usleep(1000);
  view[0];
  write(1, "begun\n", 6);
  while (view[0] != 'B') usleep(1000);
  has_seen = 1;
  return 0;
}

int main(void) {
  view = mmap(0, 4096, PROT_READ, MAP_PRIVATE, open("data", O_RDONLY), 0);
  pthread_t thread;
  pthread_create(&thread, 0, poll_mapping, 0);
  if (!vfork()) {
    for (has_forked = 1; !has_seen;) usleep(1000);
    _exit(0);
  }
  return pthread_join(thread, 0);
}
