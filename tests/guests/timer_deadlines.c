// What a timer shows to a program that blocks its signal, and looks for itself.
#include "guest.h"

static void a_due_timer_is_pending(void) {
    sigset_t set = set_of(SIGALRM), pending;
    timer_t timer;
    change_mask(SIG_BLOCK, SIGALRM);
    OK(timer_create(CLOCK_MONOTONIC, NULL, &timer));
    for (long ns = MS / 100; ns < MS; ns += MS / 100) {
        OK(timer_settime(timer, 0, &(struct itimerspec){.it_value = {0, ns}}, NULL));
        // On Linux, a timer that is due before a sleep ends has been dealt with by then.
        sleep_ns(ns + MS / 1000);
        OK(sigpending(&pending));
        CHECK(sigismember(&pending, SIGALRM));
        CHECK_EQ(RETRYING(sigwaitinfo(&set, NULL)), SIGALRM);
    }
    OK(timer_delete(timer));
}

static atomic_long expiries;

HANDLER(count) { expiries++; }

static void a_due_timer_is_delivered_when_unblocked(void) {
    timer_t timer;
    handle(SIGALRM, count, 0);
    OK(timer_create(CLOCK_MONOTONIC, NULL, &timer));
    for (long round = 1; round < 100; round++) {
        long ns = round * MS / 100;
        change_mask(SIG_BLOCK, SIGALRM);
        OK(timer_settime(timer, 0, &(struct itimerspec){.it_value = {0, ns}}, NULL));
        sleep_ns(ns + MS / 1000);
        change_mask(SIG_UNBLOCK, SIGALRM);
        CHECK_EQ(expiries, round);
    }
    OK(timer_delete(timer));
}

// SIGURG is ignored, so once it is unblocked no more of it is queued, or counted.
static void ignored_expiries_leave_the_overrun(void) {
    timer_t timer;
    change_mask(SIG_BLOCK, SIGURG);
    OK(timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_signo = SIGURG}, &timer));
    OK(timer_settime(timer, 0, &(struct itimerspec){{0, MS}, {0, MS}}, NULL));
    sleep_ns(50 * MS);
    sigset_t pending;
    OK(sigpending(&pending));
    change_mask(SIG_UNBLOCK, SIGURG);
    sleep_ns(10 * MS);
    CHECK(timer_getoverrun(timer) >= 40);
    OK(timer_delete(timer));
}

int main(void) {
    RUN(a_due_timer_is_pending());
    RUN(a_due_timer_is_delivered_when_unblocked());
    RUN(ignored_expiries_leave_the_overrun());
}
