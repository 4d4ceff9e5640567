// A timerfd counts its expiries, can be polled, and is never early.
#include "guest.h"
#include <poll.h>
#include <sys/timerfd.h>

static int timer;

static void set(int flags, long first, long interval) {
    struct itimerspec setting = {timespec_of(interval), timespec_of(first)};
    OK(timerfd_settime(timer, flags, &setting, NULL));
}

static long expiries(void) {
    long count;
    CHECK_EQ(read(timer, &count, sizeof count), sizeof count);
    return count;
}

static void expires_once(void) {
    long due = now(CLOCK_REALTIME) + 5 * MS;
    set(TFD_TIMER_ABSTIME, due, 0);
    CHECK_EQ(poll(&(struct pollfd){timer, POLLIN, 0}, 1, -1), 1);
    CHECK(now(CLOCK_REALTIME) >= due);
    // A checkpoint may fall here, between the expiry and its reading.
    sleep_ns(10 * MS);
    CHECK_EQ(expiries(), 1);
    OK(poll(&(struct pollfd){timer, POLLIN, 0}, 1, 5));
}

static long started, counted;

static void counts_every_period(void) {
    sleep_ns(10 * MS);
    long before = now(CLOCK_REALTIME);
    counted += expiries();
    // The job's clock and the timer's may be a moment apart, but never a period.
    CHECK(counted >= (before - started) / (3 * MS) - 1);
    CHECK(counted <= (now(CLOCK_REALTIME) - started) / (3 * MS));
}

static void tells_its_setting(void) {
    struct itimerspec found;
    long count;
    set(0, 100000 * MS, 7 * MS);
    OK(timerfd_gettime(timer, &found));
    CHECK(nanoseconds(found.it_value) > 0 && nanoseconds(found.it_interval) == 7 * MS);
    OK(fcntl(timer, F_SETFL, O_NONBLOCK));
    CHECK_FAILS(read(timer, &count, sizeof count), EAGAIN);
    CHECK_FAILS(read(timer, &count, 4), EINVAL);
    CHECK_FAILS(timerfd_gettime(STDOUT_FILENO, &found), EINVAL);
}

int main(void) {
    timer = MUST(timerfd_create(CLOCK_REALTIME, TFD_CLOEXEC));
    RUN(everywhere(expires_once));
    set(TFD_TIMER_ABSTIME, (started = now(CLOCK_REALTIME)) + 3 * MS, 3 * MS);
    RUN(everywhere(counts_every_period));
    RUN(tells_its_setting());
}
