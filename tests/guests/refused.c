// Makes, from a worker, one call that cannot be honoured across nodes, and says what came of it.
// compare: no
#include "children.h"
#include <linux/futex.h>
#include <linux/io_uring.h>
#include <linux/userfaultfd.h>

// It once succeeded, even while the parent held the same lock.
static long lock_in_a_child(void) {
    int fd = create_file("locked");
    pid_t child = MUST(fork());
    if (child == 0) _exit(lockf(fd, F_TLOCK, 0) == -1);
    return -status_of(child);
}

static long attempt(const char *name) {
    static int word;
    static struct io_uring_params ring;
    if (!strcmp(name, "fcntl")) return lock_in_a_child();
    if (!strcmp(name, "futex")) return syscall(SYS_futex, &word, FUTEX_FD, 0);
    if (!strcmp(name, "io_uring_setup")) return syscall(SYS_io_uring_setup, 1, &ring);
    if (!strcmp(name, "userfaultfd")) return syscall(SYS_userfaultfd, UFFD_USER_MODE_ONLY);
    FAIL("unknown call %s", name);
}

static void *report(void *name) {
    puts(attempt(name) == -1 ? "failed" : "worked");
    return NULL;
}

int main(int argc, char **argv) {
    CHECK_EQ(argc, 2);
    join(spawn(report, argv[1]));
}
