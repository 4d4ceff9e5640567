#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#define CHECK(truth) ((truth) || (fprintf(stderr, "line %d: %s\n", __LINE__, #truth), _exit(1), 0))
enum { PAGE = 4096, RW = PROT_READ | PROT_WRITE };

static char *pages(int count) { return mmap(0, count * PAGE, RW, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0); }
static int is_locked(void *page) { return madvise(page, PAGE, MADV_DONTNEED) && errno == EINVAL; }
static void *new_is_locked(void *unused) { return (void *)(long)is_locked(pages(1)); }

static int is_copy(int file, volatile char *page, long offset) {
  char new = *page + 1;
  pwrite(file, &new, 1, offset);
  return *page != new;
}

int main(void) {
  int file = open("data", O_RDWR | O_CREAT | O_TRUNC, 0600), status;
  ftruncate(file, 4 * PAGE);
  char *view = mmap(0, PAGE, PROT_READ, MAP_PRIVATE, file, 0);
  CHECK(!mlock(view, PAGE) && !is_copy(file, view, 0));
  CHECK(!mprotect(view, PAGE, RW) && is_copy(file, view, 0));
  view = mremap(view, PAGE, 2 * PAGE, MREMAP_MAYMOVE);
  CHECK(is_copy(file, view + PAGE, PAGE) && is_locked(view + PAGE));
  CHECK(msync(view, PAGE, MS_INVALIDATE) && errno == EBUSY);

  char *three = pages(3);
  three[0] = three[PAGE] = three[2 * PAGE] = 1;
  CHECK(!mlock(three + PAGE, PAGE) && madvise(three, 3 * PAGE, MADV_DONTNEED) && errno == EINVAL);
  CHECK(!three[0] && three[PAGE] && three[2 * PAGE]);
  if (!fork()) _exit(is_locked(three + PAGE) || mlock(three, PAGE) || !is_locked(three));
  CHECK(wait(&status) > 0 && !status && !is_locked(three));
  char *block = aligned_alloc(PAGE, 64 * PAGE);
  CHECK(!mlock(block, 64 * PAGE) && is_locked(block));
  free(block);
  CHECK(!is_locked(aligned_alloc(PAGE, 64 * PAGE)));

  CHECK(!mlockall(MCL_FUTURE | MCL_ONFAULT) && !is_locked(three));
  CHECK(!is_copy(file, mmap(0, PAGE, RW, MAP_PRIVATE, file, 3 * PAGE), 3 * PAGE));
  close(creat("ready", 0600));
  while (access("go", F_OK)) usleep(10000);

  pthread_t thread;
  pthread_attr_t small;
  void *answer;
  pthread_attr_init(&small), pthread_attr_setstacksize(&small, 32 * PAGE);
  CHECK(!pthread_create(&thread, &small, new_is_locked, 0) && !pthread_join(thread, &answer) && answer);
  CHECK(is_locked(three + PAGE));
  if (!fork()) _exit(is_locked(pages(1)));
  CHECK(wait(&status) > 0 && !status);
  CHECK(!munlockall() && !is_locked(three + PAGE) && !is_locked(pages(1)));
}
