/* Threads start a trial together by watching the clock, which costs no memory traffic and orders
 * nothing. A role takes 100 ns on one machine and milliseconds across several, so the timetable
 * follows measurements. */
#include <stdlib.h>
#include <time.h>

#include "litmus.h"

enum {
    SECOND_NS = 1000000000,
    SPIN_NS = 100000, /* about how late a sleep ends */
    MIN_NS = 100,
    MAX_NS = SECOND_NS / 10,
};

uint64_t now_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * (uint64_t)SECOND_NS + now.tv_nsec;
}

void wait_until(uint64_t time_ns) {
    for (uint64_t now; (now = now_ns()) < time_ns;) {
        uint64_t left_ns = time_ns - now;
        if (left_ns > SPIN_NS)
            nanosleep(&(struct timespec){.tv_nsec = (left_ns - SPIN_NS) % SECOND_NS}, NULL);
    }
}

static uint64_t clamp(uint64_t ns) { return ns < MIN_NS ? MIN_NS : ns > MAX_NS ? MAX_NS : ns; }

static int ascending(const void *left, const void *right) {
    uint64_t a = *(const uint64_t *)left, b = *(const uint64_t *)right;
    return (a > b) - (a < b);
}

/* Both estimates shrug off outliers: one descheduled thread must not slow the rounds that follow.
 */
void adapt_pace(struct pace *pace, uint64_t *durations_ns, int count, uint64_t learnt_after_ns) {
    qsort(durations_ns, count, sizeof *durations_ns, ascending);
    if (count > 0)
        pace->scale_ns = clamp(durations_ns[count * 2 / 3]);
    pace->lead_ns =
        clamp(learnt_after_ns > pace->lead_ns ? pace->lead_ns * 3 / 2 : pace->lead_ns * 7 / 8);
}
