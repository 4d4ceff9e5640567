// job as|data WAY: limits itself to 200 MiB, and says how far it gets, in steps of 64 MiB.
#define _GNU_SOURCE
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>

#define MIB (1L << 20)
static int resource;

static void limit(rlim_t bytes) {
  struct rlimit it;
  getrlimit(resource, &it);
  it.rlim_cur = bytes < it.rlim_max ? bytes : it.rlim_max;
  setrlimit(resource, &it);
}

// Takes up to so many MiB in small blocks, and frees them. Returns how many it got.
static void *blocks(void *most) {
  void **last = 0, **next;
  long count = 0;
  for (; count < (long)most * 16 && (next = malloc(MIB / 16)); count++) *next = last, last = next;
  for (; last; last = next) next = *last, free(last);
  return (void *)(count / 16);
}

static void *rounds(void *unused) {
  for (int i = 0; i < 20; i++) if (blocks((void *)24) != (void *)24) exit(1);
  return 0;
}

static char *map(int prot) { return mmap(0, 64 * MIB, prot, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0); }

int main(int argc, char **argv) {
  resource = strcmp(argv[1], "as") ? RLIMIT_DATA : RLIMIT_AS;
  char *way = argv[2];
  if (!strcmp(way, "again")) blocks((void *)400);
  limit(200 * MIB);
  if (!strcmp(way, "raised")) limit(RLIM_INFINITY);
  if (!strcmp(way, "maps")) {
    int rw = PROT_READ | PROT_WRITE;
    char *all[4] = {map(rw), map(rw), map(rw), map(rw)}, *spare = map(PROT_NONE);
    printf("%d %d %d ", all[2] != MAP_FAILED, all[3] != MAP_FAILED, spare != MAP_FAILED);
    printf("%d ", spare != MAP_FAILED && !mprotect(spare, 64 * MIB, rw));
    printf("%d ", mmap(all[0], 64 * MIB, rw, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) == all[0]);
    printf("%d %d ", mremap(all[1], 64 * MIB, 128 * MIB, MREMAP_MAYMOVE) != MAP_FAILED, !!malloc(1000 * MIB));
    munmap(all[0], 64 * MIB);
    printf("%d\n", map(rw) != MAP_FAILED);
  } else if (!strcmp(way, "fits")) {
    for (int i = 0; i < 10; i++) printf("%ld ", (long)blocks((void *)170));
    limit(1000 * MIB);
    pthread_t threads[4];
    for (int i = 0; i < 4; i++) pthread_create(threads + i, 0, rounds, 0);
    for (int i = 0; i < 4; i++) pthread_join(threads[i], 0);
  } else {
    printf("%ld\n", (long)blocks((void *)384) / 64);
  }
}
