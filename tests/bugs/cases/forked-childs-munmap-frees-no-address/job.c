// For each way to tell, a child unmaps a page that it has inherited, and at once says whether it has gone.
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum { PAGE = 4096, WAYS = 8 };

static char *map(char *at, long pages, int flags) {
  return mmap(at, pages * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | flags, -1, 0);
}

static int has_gone(char *page, int way) {
  unsigned char resident;
  char *before = way == 7 ? map(page - PAGE, 1, MAP_FIXED_NOREPLACE) : 0;
  munmap(page, PAGE);
  switch (way) {
    case 0: return map(page, 1, MAP_FIXED_NOREPLACE) == page && !*page;
    case 1: return map(page, 1, 0) == page && !*page;
    case 2: return mincore(page, PAGE, &resident) && errno == ENOMEM;
    case 3: return msync(page, PAGE, MS_ASYNC) && errno == ENOMEM;
    case 4: return munlock(page, PAGE) && errno == ENOMEM;
    case 5: return mlock2(page, PAGE, MLOCK_ONFAULT) && errno == ENOMEM;
    case 6: return mprotect(page, PAGE, PROT_READ) && errno == ENOMEM;
    default: return mremap(before, PAGE, 2 * PAGE, 0) == page - PAGE && !*page;
  }
}

int main(void) {
  char *page = map(0, 3, 0) + 2 * PAGE, said[WAYS + 1] = "";
  munmap(page - PAGE, PAGE), *page = 1;
  for (int way = 0, status; way < WAYS; way++) {
    if (!fork()) _exit(!has_gone(page, way));
    wait(&status);
    said[way] = status || *page != 1 ? 'n' : 'y';
  }
  puts(said);
}
