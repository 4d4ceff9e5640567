// Each thread has its own mask and pending set; the process's signals go to whoever will take them.
// linkages: pie musl-static
#include "guest.h"

static __thread volatile int runs, values[8];

HANDLER(take_note) { values[runs++ % 8] = info->si_value.sival_int; }

static bool is_pending(int signal) {
    sigset_t pending;
    OK(sigpending(&pending));
    return sigismember(&pending, signal);
}

static void blocked_signals_wait_and_merge(long index) {
    CHECK(is_blocked(SIGUSR1) && !is_pending(SIGUSR1));
    REPEAT(3) OK(raise(SIGUSR1));
    sleep_ns((10 + index) * MS);
    CHECK(runs == 0 && is_pending(SIGUSR1));
    change_mask(SIG_UNBLOCK, SIGUSR1);
    CHECK(runs == 1 && !is_pending(SIGUSR1));
}

static void send_three(void) {
    for (int i = 1; i <= 3; i++) OK(sigqueue(getpid(), SIGRTMIN, (union sigval){.sival_int = i}));
}

static void realtime_signals_queue_in_order(void) {
    join(start(send_three));
    CHECK(is_pending(SIGRTMIN));
    change_mask(SIG_UNBLOCK, SIGRTMIN);
    CHECK(runs == 3 && values[0] == 1 && values[1] == 2 && values[2] == 3);
}

static void send_one(void) { OK(kill(getpid(), SIGUSR1)); }

static void the_only_willing_thread_gets_it(void) {
    pthread_t sender = start(send_one);
    change_mask(SIG_UNBLOCK, SIGUSR1);
    WAIT_UNTIL(runs == 1);
    join(sender);
}

static void ignoring_discards_what_is_pending(void) {
    OK(raise(SIGUSR1));
    signal(SIGUSR1, SIG_IGN);
    handle(SIGUSR1, take_note, 0);
    change_mask(SIG_UNBLOCK, SIGUSR1);
    CHECK_EQ(runs, 0);
}

static atomic_long shared;

// The runtime lives on signals, so a thread that blocks them all must still work.
static void works_with_everything_blocked(long index) {
    sigset_t all;
    sigfillset(&all);
    OK(pthread_sigmask(SIG_SETMASK, &all, NULL));
    REPEAT(50) {
        shared++;
        sleep_ns(index * MS / 10);
    }
    CHECK(is_blocked(SIGSEGV) && is_blocked(SIGBUS) && is_blocked(SIGSYS) && !is_blocked(SIGKILL));
}

int main(void) {
    handle(SIGUSR1, take_note, 0);
    handle(SIGRTMIN, take_note, 0);
    change_mask(SIG_BLOCK, SIGUSR1);
    change_mask(SIG_BLOCK, SIGRTMIN);
    RUN(in_parallel(blocked_signals_wait_and_merge));
    RUN(everywhere(realtime_signals_queue_in_order));
    RUN(everywhere(the_only_willing_thread_gets_it));
    RUN(everywhere(ignoring_discards_what_is_pending));
    RUN(in_parallel(works_with_everything_blocked));
    CHECK(shared == 50 * THREADS && runs == 0);
}
