// Each thread stores to scratch pages, moves a private mapping of its own file over them, and sees whether that follows the file.
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { PAGE = 4096, PAGES = 8, SIZE = PAGES * PAGE, WORDS = PAGE / 8, THREADS = 6, RW = PROT_READ | PROT_WRITE };
static time_t end;

static void *work(void *directory) {
  int fd = open(directory, O_TMPFILE | O_RDWR, 0600);
  long words[PAGES * WORDS] = {0}, version = 0;
  if (ftruncate(fd, SIZE)) _exit(2);
  while (time(0) < end) {
    volatile long *view = mmap(0, SIZE, RW, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    void *file = mmap(0, SIZE, RW, MAP_PRIVATE, fd, 0);
    for (int i = 0; i < PAGES; i++) view[i * WORDS] = -1;
    if (mremap(file, SIZE, SIZE, MREMAP_MAYMOVE | MREMAP_FIXED, view) != view) _exit(2);
    for (int round = 0; round < 4; round++) {
      for (int i = 0; i < PAGES; i++)
        if (view[i * WORDS] != version) dprintf(1, "stale: version %ld for %ld\n", view[i * WORDS], version), _exit(0);
      version++;
      for (int i = 0; i < PAGES; i++) words[i * WORDS] = version;
      if (pwrite(fd, words, SIZE, 0) != SIZE) _exit(2);
    }
    munmap((void *)view, SIZE);
  }
  return 0;
}

int main(int argc, char **argv) {
  pthread_t threads[THREADS];
  end = time(0) + 30;
  for (int i = 0; i < THREADS; i++) pthread_create(&threads[i], 0, work, argv[1]);
  for (int i = 0; i < THREADS; i++) pthread_join(threads[i], 0);
  puts("fresh");
}
