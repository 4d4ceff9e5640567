// A forked child waits in one of several ways, while its parent at once does what it waits for.
// cases: poll epoll_wait futex sigtimedwait read alarm spin program time_limit
// children: yes
#include "children.h"
#include <poll.h>
#include <sys/epoll.h>

#define PATIENCE_MS 60000

static int ends[2];
static struct {
    sem_t posted;
    atomic_int is_set;
} * shared;

static void wait_by(const char *way) {
    char byte;
    struct timespec deadline = deadline_in(CLOCK_REALTIME, PATIENCE_MS * MS);
    struct timespec patience = timespec_of(PATIENCE_MS * MS);
    sigset_t set = set_of(SIGUSR1);
    if (!strcmp(way, "poll"))
        CHECK_EQ(poll(&(struct pollfd){ends[0], POLLIN, 0}, 1, PATIENCE_MS), 1);
    if (!strcmp(way, "futex")) OK(sem_timedwait(&shared->posted, &deadline));
    if (!strcmp(way, "sigtimedwait")) CHECK_EQ(sigtimedwait(&set, NULL, &patience), SIGUSR1);
    if (!strcmp(way, "read")) CHECK_EQ(read(ends[0], &byte, 1), 1);
    if (!strcmp(way, "alarm")) alarm(PATIENCE_MS / 1000), RETRYING(read(ends[0], &byte, 1));
    if (!strcmp(way, "time_limit")) {
        ualarm(50000, 0);
        MUST(execv("/bin/sh", SHELL("exec sleep 30")));
    }
    while (!strcmp(way, "spin") && !shared->is_set) {
    }
    if (!strcmp(way, "epoll_wait")) {
        struct epoll_event event = {.events = EPOLLIN};
        int watcher = MUST(epoll_create1(0));
        OK(epoll_ctl(watcher, EPOLL_CTL_ADD, ends[0], &event));
        CHECK_EQ(epoll_wait(watcher, &event, 1, PATIENCE_MS), 1);
    }
    if (!strcmp(way, "program")) {
        OK(sem_wait(&shared->posted));
        OK(system("true"));
        MUST(execv("/bin/sh", SHELL("exit 5")));
    }
}

int main(int argc, char **argv) {
    CHECK_EQ(argc, 2);
    OK(pipe(ends));
    shared = MUST(mmap(NULL, PAGE, READ_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
    OK(sem_init(&shared->posted, 1, 0));
    change_mask(SIG_BLOCK, SIGUSR1);
    pid_t child = MUST(fork());
    if (child == 0) wait_by(argv[1]), _exit(5);
    write_text(ends[1], "x");
    OK(kill(child, SIGUSR1) | sem_post(&shared->posted));
    shared->is_set = 1;
    CHECK_EQ(status_of(child), strcmp(argv[1], "time_limit") ? 5 : 128 + SIGALRM);
}
