// Timers on CPU clocks expire once that much has been computed, and not before.
#include "guest.h"
#include <sys/time.h>

static atomic_int expiries;

HANDLER(count) { expiries++; }

static void compute_until_expiry(void) {
    while (expiries == 0) {
    }
}

static void expires_on(clockid_t clock) {
    timer_t timer;
    struct sigevent event = {.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGUSR1};
    OK(timer_create(clock, &event, &timer));
    long began = now(clock);
    expiries = 0;
    OK(timer_settime(timer, 0, &(struct itimerspec){.it_value = timespec_of(30 * MS)}, NULL));
    if (clock == CLOCK_PROCESS_CPUTIME_ID) join(start(compute_until_expiry));
    compute_until_expiry();
    CHECK(now(clock) - began >= 30 * MS);
    OK(timer_delete(timer));
}

static void on_the_threads_clock(void) { expires_on(CLOCK_THREAD_CPUTIME_ID); }

static void profiling_repeats(void) {
    struct itimerval left;
    expiries = 0;
    OK(setitimer(ITIMER_PROF, &(struct itimerval){{0, 10000}, {0, 10000}}, NULL));
    while (expiries < 3) {
    }
    OK(setitimer(ITIMER_PROF, &(struct itimerval){0}, &left));
    CHECK_EQ(left.it_interval.tv_usec, 10000);
}

int main(void) {
    handle(SIGUSR1, count, SA_RESTART);
    handle(SIGPROF, count, SA_RESTART);
    RUN(expires_on(CLOCK_PROCESS_CPUTIME_ID));
    RUN(join(start(on_the_threads_clock)));
    RUN(profiling_repeats());
}
