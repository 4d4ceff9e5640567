// One thread adds to a file. Another waits until it has grown, and stores to its mapping.
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>
enum { SIZE = 16 << 20 };
static char bytes[SIZE];
static volatile char *view;
static int file;

static void *mark(void *unused) {
  for (struct stat now = {0}; !now.st_size;) fstat(file, &now);
  *view = 'm';
  return 0;
}

int main(void) {
  memset(bytes, 'w', SIZE);
  for (int round = 0; round < 20; round++) {
    file = open("data", O_RDWR | O_CREAT | O_TRUNC, 0600);
    view = mmap(0, SIZE, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    pthread_t thread;
    pthread_create(&thread, 0, mark, 0);
    write(file, bytes, SIZE);
    pthread_join(thread, 0);
    if (*view != 'm') return printf("round %d lost a store\n", round), 1;
    munmap((void *)view, SIZE), close(file);
  }
}
