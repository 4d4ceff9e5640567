// What a timer shows to a program that blocks its signal, and looks for itself.
#include "guest.h"

static void a_due_timer_is_pending(void) {
    sigset_t set = set_of(SIGALRM), pending;
    timer_t timer;
    change_mask(SIG_BLOCK, SIGALRM);
    OK(timer_create(CLOCK_MONOTONIC, NULL, &timer));
    REPEAT(100) {
        OK(timer_settime(timer, 0, &(struct itimerspec){.it_value = {0, MS}}, NULL));
        sleep_ns(MS + MS / 1000);
        OK(sigpending(&pending));
        CHECK(sigismember(&pending, SIGALRM));
        CHECK_EQ(RETRYING(sigwaitinfo(&set, NULL)), SIGALRM);
    }
    OK(timer_delete(timer));
}

int main(void) {
    RUN(a_due_timer_is_pending());
}
