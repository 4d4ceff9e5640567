// Writes ../disk/{old,added,new} and its output in many ways, between "one" and "two". Each gets the word "mistake".
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define MUST(it) if (!(it)) perror(#it), exit(1)
static char text[3 << 20];
static int file;

static void meet(const char *word) {
  char sign[99];
  sprintf(sign, "../signs/%s", word);
  for (fprintf(stderr, "%s\n", word); access(sign, F_OK);) usleep(20000);
}

static void *stripe(void *first) {
  for (long i = (long)first; i < 400; i += 4) MUST(pwrite(file, text + i, 1001, 50000 + i * 1001) == 1001);
  return 0;
}

static void churn(int fd) {
  pthread_t threads[4];
  file = fd;
  MUST(write(fd, text, sizeof text) == sizeof text && !ftruncate(fd, 70001));
  for (long i = 0; i < 4; i++) pthread_create(threads + i, 0, stripe, (void *)i);
  for (int i = 0; i < 4; i++) pthread_join(threads[i], 0);
  MUST(pwrite(fd, text, 999, 7) == 999 && pwrite(fd, text, 5, 9 << 20) == 5);
  fallocate(fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 60001, 9000);
  off_t at = 100003;
  copy_file_range(open("../disk/source", O_RDONLY), 0, fd, &at, 1 << 30, 0);
  MUST(pwrite(fd, "mistake", 7, 20000) == 7);
}

int main(void) {
  for (size_t i = 0; i < sizeof text; i++) text[i] = 'A' + i % 23;
  int old = creat("../disk/old", 0666), added = open("../disk/added", O_WRONLY | O_CREAT | O_APPEND, 0666);
  MUST(write(old, "first", 5) == 5 && write(added, "first", 5) == 5 && write(1, "first", 5) == 5);
  meet("one");
  churn(old);
  churn(creat("../disk/new", 0666));
  for (int i = 0; i < 2; i++) MUST(write(i ? 1 : added, text, 70001) == 70001 && write(i ? 1 : added, "mistake", 7) == 7);
  meet("two");
}
