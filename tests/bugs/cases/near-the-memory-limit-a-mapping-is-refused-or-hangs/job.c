// Under a limit of 1 GiB, four threads each hold up to 220 MiB. It prints how many of their calls were refused.
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/resource.h>

enum { THREADS = 4, SIZE = 220 << 20 };
static _Atomic int refused;
static int file;

static void *work(void *index) {
  int is_file = (long)index % 2;
  for (int round = 0; round < 200; round++) {
    char *table = mmap(0, SIZE - 8192, PROT_READ, MAP_PRIVATE | (is_file ? 0 : MAP_ANONYMOUS), is_file ? file : -1, 0);
    if (table == MAP_FAILED) { refused++; continue; }
    // The last page keeps it from growing in place.
    char *moved = mremap(table, SIZE - 12288, SIZE - 4096, MREMAP_MAYMOVE);
    if (moved == MAP_FAILED) refused++, munmap(table, SIZE - 8192);
    else munmap(moved, SIZE - 4096), munmap(table + SIZE - 12288, 4096);
  }
  return 0;
}

int main(int argc, char **argv) {
  pthread_t threads[THREADS];
  file = open(argv[1], O_RDONLY);
  setrlimit(RLIMIT_AS, &(struct rlimit){1 << 30, 1 << 30});
  for (long i = 0; i < THREADS; i++) pthread_create(&threads[i], 0, work, (void *)i);
  for (int i = 0; i < THREADS; i++) pthread_join(threads[i], 0);
  printf("%d\n", refused);
}
