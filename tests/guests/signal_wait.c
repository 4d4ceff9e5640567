// Waiting for a signal: sigwait and its kin, and sigsuspend.
// linkages: pie musl-static
#include "guest.h"

#define LAPS 20

static struct team team;
static pthread_barrier_t everyone;

static void by_sigwait(void) {
    sigset_t set = set_of(SIGUSR1);
    int signal;
    OK(sigwait(&set, &signal));
    CHECK_EQ(signal, SIGUSR1);
}

static __thread volatile int runs;

HANDLER(count) { runs++; }

static void by_sigsuspend(void) {
    sigset_t none;
    sigemptyset(&none);
    runs = 0;
    CHECK_FAILS(sigsuspend(&none), EINTR);
    CHECK(runs == 1 && is_blocked(SIGUSR1));
}

static void (*await)(void);

// The first member starts each lap, and the last one ends it.
static void relay(long index) {
    pthread_barrier_wait(&everyone);
    REPEAT(LAPS) {
        if (index != 0) await();
        OK(pthread_kill(team.members[(index + 1) % THREADS].thread, SIGUSR1));
        if (index == 0) await();
    }
    pthread_barrier_wait(&everyone);
}

static void a_signal_goes_round(void (*how)(void)) {
    await = how;
    start_team(&team, relay);
    REPEAT(2) pthread_barrier_wait(&everyone);
    join_team(&team);
}

static atomic_int times_taken[THREADS * LAPS];

static void take_queued(long index) {
    sigset_t set = set_of(SIGRTMIN);
    siginfo_t info;
    (void)index;
    REPEAT(LAPS) {
        CHECK_EQ(RETRYING(sigwaitinfo(&set, &info)), SIGRTMIN);
        CHECK_EQ(info.si_code, SI_QUEUE);
        times_taken[info.si_value.sival_int]++;
    }
}

static void each_signal_is_taken_once(void) {
    start_team(&team, take_queued);
    for (int i = 0; i < THREADS * LAPS; i++)
        OK(sigqueue(getpid(), SIGRTMIN, (union sigval){.sival_int = i}));
    join_team(&team);
    for (int i = 0; i < THREADS * LAPS; i++) CHECK_EQ(times_taken[i], 1);
}

static void time_out(long index) {
    sigset_t set = set_of(SIGUSR1);
    struct timespec span = timespec_of(index * MS),
                    deadline = deadline_in(CLOCK_MONOTONIC, index * MS);
    CHECK_FAILS(RETRYING(sigtimedwait(&set, NULL, &span)), EAGAIN);
    CHECK(has_passed(CLOCK_MONOTONIC, deadline));
}

int main(void) {
    OK(pthread_barrier_init(&everyone, NULL, THREADS + 1));
    handle(SIGUSR1, count, 0);
    change_mask(SIG_BLOCK, SIGUSR1);
    change_mask(SIG_BLOCK, SIGRTMIN);
    RUN(a_signal_goes_round(by_sigwait));
    RUN(a_signal_goes_round(by_sigsuspend));
    RUN(each_signal_is_taken_once());
    RUN(in_parallel(time_out));
}
