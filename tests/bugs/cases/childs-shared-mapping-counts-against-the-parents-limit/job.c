// Under a limit of 200 MiB, a worker maps 120 MiB of a file. Then its parent, and a second worker, each ask for 120 MiB.
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

enum { SIZE = 120 << 20 };

static const char *ask(void) {
  void *volatile block = malloc(SIZE);
  const char *answer = block ? "granted" : "refused";
  free(block);
  return answer;
}

int main(int argc, char **argv) {
  int ready[2], go[2], kind = strcmp(argv[1], "shared") ? MAP_PRIVATE : MAP_SHARED;
  char byte;
  setrlimit(RLIMIT_AS, &(struct rlimit){200 << 20, 200 << 20});
  pipe(ready), pipe(go);
  if (!fork()) {
    usleep(1000);
    if (mmap(0, SIZE, PROT_READ, kind, open("index", O_RDONLY), 0) == MAP_FAILED) _exit(1);
    write(ready[1], "r", 1), read(go[0], &byte, 1);
    _exit(0);
  }
  close(ready[1]);
  if (read(ready[0], &byte, 1) != 1) return 2;
  dprintf(1, "parent %s, ", ask());
  if (!fork()) usleep(1000), dprintf(1, "sibling %s\n", ask()), _exit(0);
  wait(0), write(go[1], "g", 1), wait(0);
}
