// A sleep lasts at least as long as asked, and ends with no error, however often it is disturbed.
// linkages: pie musl-static
#include "guest.h"

// Long enough to be moved many times. A sleep that began afresh after each move would never end.
#define SPAN (150 * MS)

static void sleep_one_way(long index) {
    clockid_t clock = index % 2 ? CLOCK_MONOTONIC : CLOCK_REALTIME;
    struct timespec span = timespec_of(SPAN), deadline = deadline_in(clock, SPAN);
    if (index == 0) OK(usleep(SPAN / 1000));
    else if (index == 1) OK(syscall(SYS_nanosleep, &span, NULL));
    else if (index < 4) OK(clock_nanosleep(clock, 0, &span, NULL));
    else OK(clock_nanosleep(clock, TIMER_ABSTIME, &deadline, NULL));
    CHECK(has_passed(clock, deadline));
}

static void nap_often(long index) {
    REPEAT(500) OK(nanosleep(&(struct timespec){0, index}, NULL));
}

static void odd_times(void) {
    OK(clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &(struct timespec){0, 1}, NULL));
    CHECK_FAILS(nanosleep(&(struct timespec){0, 1000 * MS}, NULL), EINVAL);
    CHECK_FAILS(nanosleep(&(struct timespec){-1, 0}, NULL), EINVAL);
}

int main(void) {
    RUN(in_parallel(sleep_one_way));
    RUN(in_parallel(nap_often));
    RUN(everywhere(odd_times));
}
