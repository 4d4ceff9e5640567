// job FILE: adds to a counter in the mapped file, and writes beside it, until there is a file `go`. Prints how often it added.
// job FILE once: adds once.
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

static _Atomic long *counter, is_over;
static long added;

static void *add(void *unused) {
  for (; !is_over; usleep(20)) ++*counter, added++;
  return 0;
}

int main(int argc, char **argv) {
  int file = open(argv[1], O_RDWR);
  counter = mmap(0, 1 << 20, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (argc > 2) return ++*counter, 0;
  pthread_t thread;
  pthread_create(&thread, 0, add, 0);
  close(creat("started", 0600));
  for (long n = 0; n % 64 || access("go", F_OK); n++) pwrite(file, &n, sizeof n, 64);
  is_over = 1;
  pthread_join(thread, 0);
  printf("%ld\n", added);
}
