// A child has no lock of its parent's, and none of its own after `munlockall`. It prints what two calls give.
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

static char *page(void) { return mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0); }

int main(int argc, char **argv) {
  char *parents = page();
  mlock(parents, 4096);
  if (!fork()) {
    if (!strcmp(argv[1], "later")) usleep(1000);
    mlockall(MCL_FUTURE);
    char *own = page();
    own[0] = 7;
    int synced = msync(parents, 4096, MS_INVALIDATE);
    munlockall();
    madvise(own, 4096, MADV_DONTNEED);
    dprintf(1, "msync %d, byte %d\n", synced, own[0]);
    _exit(0);
  }
  wait(0);
}
