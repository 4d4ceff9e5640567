#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#define CHECK(truth) ((truth) || (fprintf(stderr, "line %d: %s\n", __LINE__, #truth), _exit(1), 0))

static int is_locked(void) {
  int file = open("data", O_RDWR), is_refused = flock(file, LOCK_EX | LOCK_NB);
  close(file);
  return is_refused;
}

static char *map(int locks) {
  int file = open("data", O_RDONLY);
  CHECK(!locks || !flock(file, LOCK_EX | LOCK_NB));
  char *view = mmap(0, 8192, PROT_READ, MAP_PRIVATE, file, 0);
  close(file);
  return view;
}

int main(void) {
  char *other = map(0), *view = map(1), byte;
  CHECK(!munmap(other, 8192) && is_locked());
  other = map(0);
  CHECK(!munmap(view, 8192) && !is_locked() && !munmap(other, 8192));

  other = mmap(0, 16384, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  CHECK(mremap(map(1), 8192, 16384, MREMAP_MAYMOVE | MREMAP_FIXED, other) == other && is_locked());
  CHECK(!munmap(other, 12288) && is_locked());
  CHECK(mmap(other, 16384, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) == other && !is_locked());

  for (int child_unmaps = 0; child_unmaps < 2; child_unmaps++) {
    int cue[2], status;
    CHECK(!pipe(cue));
    view = map(1);
    if (!fork()) {
      CHECK(read(cue[0], &byte, 1) == 1 && is_locked());
      _exit(child_unmaps && (munmap(view, 8192) || is_locked()));
    }
    CHECK(!munmap(view, 8192) && is_locked() && write(cue[1], "", 1) == 1);
    CHECK(wait(&status) > 0 && !status && !is_locked());
  }
}
