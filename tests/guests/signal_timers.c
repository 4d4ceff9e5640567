// Timers belong to the process: they outlive the thread that set them, and never fire early.
#include "guest.h"
#include <sys/time.h>

#define PERIOD (10 * MS)
#define TICKS 5

static atomic_int ticks;

HANDLER(tick) { ticks++; }

static void wait_for_ticks(long started) {
    WAIT_UNTIL(ticks >= TICKS);
    CHECK(now(CLOCK_MONOTONIC) - started >= TICKS * PERIOD);
}

static void set_interval_timer(void) {
    struct timeval period = {0, PERIOD / 1000};
    OK(setitimer(ITIMER_REAL, &(struct itimerval){period, period}, NULL));
}

static void interval_timer_repeats(void) {
    struct itimerval found;
    long started = now(CLOCK_MONOTONIC);
    handle(SIGALRM, tick, SA_RESTART);
    join(start(set_interval_timer));
    wait_for_ticks(started);
    OK(getitimer(ITIMER_REAL, &found));
    CHECK_EQ(found.it_interval.tv_usec, PERIOD / 1000);
    OK(setitimer(ITIMER_REAL, &(struct itimerval){0}, NULL));
    signal(SIGALRM, SIG_IGN);
}

static void replace_the_alarm(void) {
    unsigned left = alarm(1000);
    CHECK(left > 0 && left <= 1000);
}

static void there_is_one_alarm(void) {
    OK(alarm(1000));
    everywhere(replace_the_alarm);
    alarm(0);
    OK(alarm(0));
}

static timer_t start_timer(struct sigevent event) {
    timer_t timer;
    OK(timer_create(CLOCK_MONOTONIC, &event, &timer));
    OK(timer_settime(timer, 0, &(struct itimerspec){{0, PERIOD}, {0, PERIOD}}, NULL));
    return timer;
}

static void posix_timer_signals(void) {
    sigset_t set = set_of(SIGRTMIN);
    siginfo_t info;
    change_mask(SIG_BLOCK, SIGRTMIN);
    long started = now(CLOCK_MONOTONIC);
    timer_t timer =
        start_timer((struct sigevent){.sigev_signo = SIGRTMIN, .sigev_value.sival_int = 9});
    for (ticks = 0; ticks < TICKS; ticks++) {
        CHECK_EQ(RETRYING(sigwaitinfo(&set, &info)), SIGRTMIN);
        CHECK(info.si_code == SI_TIMER && info.si_value.sival_int == 9);
    }
    wait_for_ticks(started);
    OK(timer_delete(timer));
}

static void tick_in_thread(union sigval amount) { ticks += amount.sival_int; }

// glibc aims this timer at a thread of its own, which starts another for each expiry.
static void posix_timer_starts_threads(void) {
    long started = now(CLOCK_MONOTONIC);
    ticks = 0;
    timer_t timer = start_timer((struct sigevent){.sigev_notify = SIGEV_THREAD,
                                                  .sigev_notify_function = tick_in_thread,
                                                  .sigev_value.sival_int = 1});
    wait_for_ticks(started);
    OK(timer_delete(timer));
}

int main(void) {
    RUN(interval_timer_repeats());
    RUN(there_is_one_alarm());
    RUN(posix_timer_signals());
    RUN(posix_timer_starts_threads());
}
