// Counts the records that are mixed in the file, or differ in its mapping.
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { THREADS = 4, EACH = 2, LEN = (3 << 20) + 5, ALL = THREADS * EACH * LEN };
static int file;

static void *add(void *letter) {
  char *record = memset(malloc(LEN), (long)letter, LEN);
  for (int i = 0; i < EACH; i++) write(file, record, LEN);
  return 0;
}

static int attempt(int append, int prot, int sharing) {
  static char record[LEN];
  unlink("records");
  file = open("records", O_RDWR | O_CREAT | append, 0600);
  ftruncate(file, append ? 1 : ALL);
  char *view = mmap(0, ALL + 1, prot, sharing, file, 0);
  for (int at = 0; at < (append ? 1 : ALL); at += 100000) *(volatile char *)(view + at);
  pthread_t threads[THREADS];
  for (long i = 0; i < THREADS; i++) pthread_create(threads + i, 0, add, (void *)('a' + i));
  for (int i = 0; i < THREADS; i++) pthread_join(threads[i], 0);
  int bad = 0;
  for (int at = !!append; at < ALL; at += LEN)
    bad += pread(file, record, LEN, at) != LEN || !*record || memcmp(record, record + 1, LEN - 1) || memcmp(record, view + at, LEN);
  munmap(view, ALL + 1);
  return bad;
}

int main(void) {
  for (int append = 0; append <= O_APPEND; append += O_APPEND) {
    printf("%d,", attempt(append, PROT_READ, MAP_PRIVATE));
    printf("%d,", attempt(append, PROT_READ | PROT_WRITE, MAP_SHARED));
  }
}
