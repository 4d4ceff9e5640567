// No thread reads an earlier time than one that it has heard of from another.
// linkages: pie static musl
#include "guest.h"
#include <sys/time.h>

static clockid_t chosen;
static atomic_long latest;

// Through the vDSO or the kernel, it is the same clock.
static long read_clock(bool by_syscall) {
    struct timespec time;
    if (!by_syscall) return now(chosen);
    OK(syscall(SYS_clock_gettime, chosen, &time));
    return nanoseconds(time);
}

static void compare_notes(long index) {
    for (long round = 0; round < 100; round++) {
        long heard = latest, own = read_clock((round + index) % 2);
        CHECK(own >= heard);
        latest = own;
        sleep_ns(1);
    }
}

static void never_runs_backwards(clockid_t clock) {
    chosen = clock;
    latest = 0;
    in_parallel(compare_notes);
}

static atomic_long ticks;
HANDLER(on_tick) { ticks += now(CLOCK_MONOTONIC) > 0; }

// Nearly all of this loop's time is spent inside the clock, so that is where signals and migrations
// find it. The sums live in the registers that a call must preserve.
static void read_while_interrupted(long index) {
    long reads = 0, twice = index, thrice = 0, last = read_clock(true);
    for (long end = ticks + 100; ticks < end; reads++, twice += 2, thrice += 3) {
        __asm__ volatile("" : "+r"(reads), "+r"(twice), "+r"(thrice));
        long time = read_clock(reads % 1000 == 0);
        CHECK(time >= last);
        last = time;
    }
    CHECK(twice == index + 2 * reads && thrice == 3 * reads);
    CHECK(read_clock(true) >= last);
}

static void survives_interruptions(void) {
    struct itimerval often = {{0, 1000}, {0, 1000}}, never = {};
    struct team team;
    chosen = CLOCK_MONOTONIC;
    handle(SIGALRM, on_tick, SA_RESTART);
    start_team(&team, read_while_interrupted);
    change_mask(SIG_BLOCK, SIGALRM);
    OK(setitimer(ITIMER_REAL, &often, NULL));
    join_team(&team);
    OK(setitimer(ITIMER_REAL, &never, NULL));
}

// The clock's own frames are the first to touch some of these pages.
static void read_at_every_depth(void) {
    for (long depth = 0; depth < 4 * PAGE; depth += 16) {
        volatile char *padding = __builtin_alloca(16);
        *padding = now(CLOCK_MONOTONIC) > 0;
        CHECK(*padding);
    }
}

static void wall_clocks_agree(void) {
    struct timeval day;
    struct timespec resolution;
    long before = now(CLOCK_REALTIME);
    OK(gettimeofday(&day, NULL));
    long seconds = time(NULL), after = now(CLOCK_REALTIME);
    long microseconds = day.tv_sec * 1000000 + day.tv_usec;
    CHECK(before / 1000 <= microseconds && microseconds <= after / 1000);
    // time() may lag by a tick.
    CHECK(before / (1000 * MS) - 1 <= seconds && seconds <= after / (1000 * MS));
    OK(clock_getres(CLOCK_MONOTONIC, &resolution));
    CHECK(nanoseconds(resolution) > 0);
    CHECK_FAILS(clock_gettime(1000, &resolution), EINVAL);
}

int main(void) {
    RUN(never_runs_backwards(CLOCK_MONOTONIC));
    RUN(never_runs_backwards(CLOCK_REALTIME));
    RUN(never_runs_backwards(CLOCK_BOOTTIME));
    RUN(never_runs_backwards(CLOCK_MONOTONIC_RAW));
    RUN(never_runs_backwards(CLOCK_MONOTONIC_COARSE));
    RUN(everywhere(wall_clocks_agree));
    RUN(everywhere(read_at_every_depth));
    RUN(survives_interruptions());
}
