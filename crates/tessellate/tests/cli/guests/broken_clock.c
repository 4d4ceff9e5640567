// Preloaded into a node, it makes a worker panic. One call for the time fails whenever the first byte
// of the file $BROKEN_CLOCK is set, and Rust's library does not expect that.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>

static int (*true_clock)(clockid_t, struct timespec *);
static volatile char *is_due;

__attribute__((constructor)) static void start(int argc, char **argv) {
    true_clock = dlsym(RTLD_NEXT, "clock_gettime");
    if (argc == 2 && strcmp(argv[1], "worker") == 0)
        is_due = mmap(NULL, 1, PROT_READ | PROT_WRITE, MAP_SHARED, open(getenv("BROKEN_CLOCK"), O_RDWR), 0);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    if (is_due && *is_due && __atomic_exchange_n(is_due, 0, __ATOMIC_SEQ_CST)) return errno = EINVAL, -1;
    return true_clock(clock, time);
}
