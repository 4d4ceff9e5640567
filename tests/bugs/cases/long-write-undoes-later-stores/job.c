// One thread writes to a file. Another looks at fresh pages of its mapping, and marks those that show the write.
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
enum { PLACES = 16, STEP = 2 << 20, SIZE = PLACES * STEP };
static char bytes[SIZE], is_marked[PLACES];
static volatile char *view;
static int file;

static void *mark(void *unused) {
  while (access("begun", F_OK)) {}
  for (int place = 0; place < PLACES; place++, usleep(10000))
    if (view[place * STEP] == 'w') view[place * STEP] = is_marked[place] = 'm';
  return 0;
}

int main(void) {
  memset(bytes, 'w', SIZE);
  for (int round = 0; round < 10; round++) {
    unlink("begun"), memset(is_marked, 0, PLACES);
    file = open("data", O_RDWR | O_CREAT | O_TRUNC, 0600);
    ftruncate(file, SIZE);
    view = mmap(0, SIZE, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    pthread_t thread;
    pthread_create(&thread, 0, mark, 0);
    close(creat("begun", 0600));
    write(file, bytes, SIZE);
    pthread_join(thread, 0);
    for (int place = 0; place < PLACES; place++)
      if (is_marked[place] && view[place * STEP] != 'm') return printf("round %d lost a store\n", round), 1;
    munmap((void *)view, SIZE), close(file);
  }
}
