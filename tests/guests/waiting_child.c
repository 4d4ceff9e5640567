// A forked child waits in one of several ways, while its parent at once does what it waits for.
// compare: no
#include "children.h"
#include <poll.h>
#include <sys/epoll.h>

#define PATIENCE_MS 200

static int ends[2];
static sem_t *shared;

static void wait_by(const char *way) {
    struct timespec deadline = deadline_in(CLOCK_REALTIME, PATIENCE_MS * MS);
    struct pollfd readable = {ends[0], POLLIN, 0};
    sigset_t set = set_of(SIGUSR1);
    if (!strcmp(way, "poll")) poll(&readable, 1, PATIENCE_MS);
    if (!strcmp(way, "futex")) sem_timedwait(shared, &deadline);
    if (!strcmp(way, "sigtimedwait")) sigtimedwait(&set, NULL, &(struct timespec){0, PATIENCE_MS * MS});
    if (!strcmp(way, "sleep")) sleep_ns(PATIENCE_MS * MS);
    if (!strcmp(way, "timer")) ualarm(PATIENCE_MS * 1000, 0), sem_wait(shared);
    if (!strcmp(way, "epoll_wait")) {
        struct epoll_event event = {.events = EPOLLIN};
        int watcher = MUST(epoll_create1(0));
        OK(epoll_ctl(watcher, EPOLL_CTL_ADD, ends[0], &event));
        epoll_wait(watcher, &event, 1, PATIENCE_MS);
    }
    if (!strcmp(way, "harmless")) {
        sem_t own;
        OK(sem_init(&own, 0, 0));
        CHECK_FAILS(sem_timedwait(&own, &deadline), ETIMEDOUT);
        poll(&readable, 1, 0);
    }
}

int main(int argc, char **argv) {
    CHECK_EQ(argc, 2);
    OK(pipe(ends));
    shared = MUST(mmap(NULL, PAGE, READ_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
    OK(sem_init(shared, 1, 0));
    change_mask(SIG_BLOCK, SIGUSR1);
    pid_t child = MUST(fork());
    if (child == 0) wait_by(argv[1]), _exit(0);
    write_text(ends[1], "x");
    OK(sem_post(shared) | kill(child, SIGUSR1));
    status_of(child);
}
