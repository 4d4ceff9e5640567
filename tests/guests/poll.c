// poll, ppoll, select and pselect wake for another thread's write, and not before their time.
#include "guest.h"
#include <poll.h>
#include <sys/select.h>

#define FOREVER -1

// Each of these says whether a descriptor became readable within so many milliseconds.
static bool by_poll(int fd, int ms) {
    struct pollfd entries[] = {{-1, POLLIN, 0}, {fd, POLLIN, 0}};
    int ready = MUST(poll(entries, 2, ms));
    CHECK(entries[0].revents == 0 && entries[1].revents == (ready ? POLLIN : 0));
    return ready;
}

static bool by_ppoll(int fd, int ms) {
    struct timespec span = timespec_of(ms * MS);
    return MUST(ppoll(&(struct pollfd){fd, POLLIN, 0}, 1, ms == FOREVER ? NULL : &span, NULL));
}

static bool by_select(int fd, int ms) {
    struct timeval span = {0, ms * 1000};
    fd_set set = {0};
    FD_SET(fd, &set);
    int ready = MUST(select(fd + 1, &set, NULL, NULL, ms == FOREVER ? NULL : &span));
    CHECK_EQ(FD_ISSET(fd, &set), ready);
    return ready;
}

static bool by_pselect(int fd, int ms) {
    struct timespec span = timespec_of(ms * MS);
    fd_set set = {0};
    FD_SET(fd, &set);
    return MUST(pselect(fd + 1, &set, NULL, NULL, ms == FOREVER ? NULL : &span, NULL));
}

static bool (*readable)(int fd, int ms);
static int ring[THREADS][2];

static void time_out(long index) {
    struct timespec deadline = deadline_in(CLOCK_MONOTONIC, 20 * MS);
    CHECK(!readable(ring[index][0], 0) && !readable(ring[index][0], 20));
    CHECK(has_passed(CLOCK_MONOTONIC, deadline));
}

static void pass_token(long index) {
    REPEAT(10) {
        if (index == 0) write_text(ring[1][1], "t");
        CHECK(readable(ring[index][0], FOREVER));
        CHECK_EQ(read(ring[index][0], &(char){0}, 1), 1);
        if (index != 0) write_text(ring[(index + 1) % THREADS][1], "t");
    }
}

static void waits(bool (*method)(int, int)) {
    readable = method;
    in_parallel(time_out);
    in_parallel(pass_token);
}

static void reports_other_states(void) {
    struct pollfd entries[] = {
        {ring[0][0], POLLIN, 0}, {ring[1][1], POLLOUT, 0}, {ring[0][1], POLLIN, 0}};
    OK(close(ring[0][1]));
    CHECK_EQ(poll(entries, 3, FOREVER), 3);
    CHECK_EQ(entries[0].revents, POLLHUP);
    CHECK_EQ(entries[1].revents, POLLOUT);
    CHECK_EQ(entries[2].revents, POLLNVAL);
}

HANDLER(do_nothing) {}

static void a_mask_applies_only_while_waiting(void) {
    sigset_t none;
    sigemptyset(&none);
    handle(SIGUSR1, do_nothing, 0);
    change_mask(SIG_BLOCK, SIGUSR1);
    OK(raise(SIGUSR1));
    CHECK_FAILS(ppoll(&(struct pollfd){ring[2][0], POLLIN, 0}, 1, NULL, &none), EINTR);
    OK(raise(SIGUSR1));
    CHECK_FAILS(pselect(0, NULL, NULL, NULL, NULL, &none), EINTR);
    CHECK(is_blocked(SIGUSR1));
}

int main(void) {
    for (int i = 0; i < THREADS; i++) OK(pipe(ring[i]));
    RUN(waits(by_poll));
    RUN(waits(by_ppoll));
    RUN(waits(by_select));
    RUN(waits(by_pselect));
    RUN(reports_other_states());
    RUN(everywhere(a_mask_applies_only_while_waiting));
}
