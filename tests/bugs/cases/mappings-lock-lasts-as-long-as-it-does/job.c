// With an argument, it only unmaps a part of a mapping that holds a lock.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#define CHECK(truth) ((truth) || (fprintf(stderr, "line %d: %s\n", __LINE__, #truth), _exit(1), 0))

static int lock(int file, int is_range) {
  return is_range ? fcntl(file, F_OFD_SETLK, &(struct flock){F_WRLCK}) : flock(file, LOCK_EX | LOCK_NB);
}

static int is_locked(int is_range) {
  int file = open("data", O_RDWR), is_refused = lock(file, is_range);
  close(file);
  return is_refused;
}

static char *hold(int is_range, int locks_first, char *at) {
  int file = open("data", O_RDWR);
  CHECK(!locks_first || !lock(file, is_range));
  char *view = mmap(at, 8192, PROT_READ, MAP_PRIVATE | (at ? MAP_FIXED : 0), file, 0);
  CHECK(locks_first || !lock(file, is_range));
  close(file);
  return view;
}

int main(int argc, char **argv) {
  char *view;
  if (argc > 1) CHECK(!munmap(view = hold(0, 1, 0), 4096) && is_locked(0) && !munmap(view + 4096, 4096));
  for (int way = 0; way < 4; way++) {
    view = hold(way / 2, way % 2, 0);
    CHECK(is_locked(way / 2));
    CHECK(!munmap(view, 8192) && !is_locked(way / 2));
  }
  CHECK(hold(0, 1, (char *)1) == MAP_FAILED && !is_locked(0));
  int status;
  if (!fork()) hold(0, 1, 0), _exit(!is_locked(0));
  CHECK(wait(&status) > 0 && !status && !is_locked(0));

  view = hold(0, 1, 0);
  close(creat("ready", 0600));
  while (access("go", F_OK)) usleep(10000);
  CHECK(is_locked(0));
  CHECK(!munmap(view, 8192) && !is_locked(0));
}
