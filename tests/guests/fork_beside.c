// A forked child runs beside its parent, with a snapshot of its memory, and threads and children of
// its own. None of them starts a program, so all of them can be rolled back.
// linkages: pie musl-static
// memory: 16M
#include "children.h"
#include <poll.h>
#include <sys/prctl.h>

static int down[2], up[2];

static void say(int fd, char what) { CHECK_EQ(write(fd, &what, 1), 1); }

static void hear(int fd, char expected) {
    char what = 0;
    CHECK_EQ(RETRYING(read(fd, &what, 1)), 1);
    CHECK_EQ(what, expected);
}

#define IN_CHILD(body)                                                                             \
    ({                                                                                             \
        pid_t child_ = MUST(fork());                                                               \
        if (child_ == 0) {                                                                         \
            body;                                                                                  \
            _exit(0);                                                                              \
        }                                                                                          \
        child_;                                                                                    \
    })

static char *heap, *guarded, *gone;

static void keep_own_bytes(void) {
    memset(heap, 'c', 8 * PAGE);
    OK(munmap(gone, PAGE));
    // The snapshot may be put where this was, and its stores must not be undone there.
    OK(munmap(memset(map_pages(512, READ_WRITE), 's', 512 * PAGE), 512 * PAGE));
    sched_yield();
    hear(down[0], 'w');
    CHECK(all_bytes_are(heap, 8 * PAGE, 'c') && all_bytes_are(heap + 8 * PAGE, 56 * PAGE, 'a'));
    CHECK_FAILS(mprotect(gone, PAGE, PROT_READ), ENOMEM);
    OK(mprotect(guarded, PAGE, PROT_READ));
    CHECK(all_bytes_are(guarded, PAGE, 'g'));
    OK(madvise(heap, PAGE, MADV_DONTNEED));
    heap = MUST(mremap(heap, 64 * PAGE, 4096 * PAGE, MREMAP_MAYMOVE));
    CHECK(heap[0] == 0 && heap[PAGE] == 'c' && heap[63 * PAGE] == 'a' && heap[64 * PAGE] == 0);
    say(up[1], 'd');
    *(volatile char *)guarded = 0;
}

static void each_keeps_its_own_bytes(void) {
    memset(heap = map_pages(64, READ_WRITE), 'a', 64 * PAGE);
    memset(guarded = map_pages(1, READ_WRITE), 'g', PAGE);
    memset(gone = map_pages(1, READ_WRITE), 'x', PAGE);
    OK(mprotect(guarded, PAGE, PROT_NONE));
    pid_t child = IN_CHILD(keep_own_bytes());
    CHECK(all_bytes_are(heap, 64 * PAGE, 'a') && all_bytes_are(gone, PAGE, 'x'));
    memset(heap, 'p', 64 * PAGE);
    say(down[1], 'w');
    hear(up[0], 'd');
    CHECK_EQ(status_of(child), 128 + SIGSEGV);
    CHECK(all_bytes_are(heap, 64 * PAGE, 'p'));
    OK(munmap(heap, 64 * PAGE));
}

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static long total;

static void add_under_lock(long index) {
    REPEAT(20) {
        OK(pthread_mutex_lock(&lock));
        total += index;
        sched_yield();
        OK(pthread_mutex_unlock(&lock));
    }
}

static void sleep_for_ever(void) {
    for (;;) pause();
}

static void raise_a_family(void) {
    start(sleep_for_ever);
    in_parallel(add_under_lock);
    CHECK_EQ(total, 10 * THREADS * (THREADS - 1));
    pid_t self = getpid();
    pid_t grandchild = IN_CHILD((hear(down[0], 'g'), _exit(total > 0 && getppid() == self)));
    total = 0;
    say(down[1], 'g');
    CHECK_EQ(status_of(grandchild), 1);
    exit(7);
}

static void a_child_has_threads_and_children(void) {
    CHECK_EQ(status_of(IN_CHILD(raise_a_family())), 7);
    CHECK_EQ(total, 0);
}

static void spin_for_ever(void) {
    say(up[1], 's');
    for (volatile long laps = 0;; laps++) {
    }
}

static void a_busy_child_is_stopped_and_killed(void) {
    int status;
    pid_t child = IN_CHILD(OK(setpgid(0, 0)); spin_for_ever());
    hear(up[0], 's');
    OK(kill(child, SIGSTOP));
    CHECK_EQ(waitpid(child, &status, WUNTRACED), child);
    CHECK(WIFSTOPPED(status) && WSTOPSIG(status) == SIGSTOP);
    OK(kill(child, SIGCONT));
    CHECK_EQ(waitpid(child, &status, WCONTINUED), child);
    CHECK(WIFCONTINUED(status));
    OK(kill(-child, SIGKILL));
    CHECK_EQ(status_of(child), 128 + SIGKILL);
}

static void a_stopped_child_does_nothing(void) {
    int status;
    pid_t child = IN_CHILD((raise(SIGSTOP), say(up[1], 'l')));
    CHECK_EQ(waitpid(child, &status, WUNTRACED), child);
    OK(poll(&(struct pollfd){up[0], POLLIN, 0}, 1, 30));
    OK(kill(child, SIGCONT));
    hear(up[0], 'l');
    OK(status_of(child));
}

static void watch_over_parent(void) {
    int signal;
    sigset_t set = set_of(SIGUSR1);
    change_mask(SIG_BLOCK, SIGUSR1);
    OK(prctl(PR_SET_PDEATHSIG, SIGUSR1));
    say(down[1], 'r');
    OK(sigwait(&set, &signal));
    say(up[1], 'o');
}

static void an_orphan_is_told(void) {
    OK(status_of(IN_CHILD((IN_CHILD(watch_over_parent()), hear(down[0], 'r')))));
    hear(up[0], 'o');
}

static void a_child_cannot_release_its_parents_lock(void) {
    int fd = create_file("locked");
    struct flock wanted = {.l_type = F_WRLCK};
    OK(fcntl(fd, F_SETLK, &wanted));
    OK(status_of(IN_CHILD(OK(close(MUST(open("locked", O_RDONLY)))); open("locked", O_RDONLY))));
    OK(fcntl(fd, F_OFD_GETLK, &wanted));
    CHECK_EQ(wanted.l_type, F_WRLCK);
}

int main(void) {
    OK(pipe(down) | pipe(up));
    RUN(a_child_has_threads_and_children());
    start_bystanders();
    RUN(each_keeps_its_own_bytes());
    RUN(join(start(each_keeps_its_own_bytes)));
    RUN(a_busy_child_is_stopped_and_killed());
    RUN(a_stopped_child_does_nothing());
    RUN(an_orphan_is_told());
    RUN(a_child_cannot_release_its_parents_lock());
    RUN(bystanders_still_run());
}
