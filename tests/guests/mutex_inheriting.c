// Mutexes with priority inheritance exclude, time out, and outlive their owners if they are robust.
// linkages: pie musl
#include "guest.h"

static pthread_mutex_t mutex;
static long total;

static void add_under_lock(long index) {
    REPEAT(50) {
        OK(pthread_mutex_lock(&mutex));
        long before = total;
        sched_yield();
        total = before + index;
        OK(pthread_mutex_unlock(&mutex));
    }
}

static void finds_it_taken(void) {
    struct timespec deadline = deadline_in(CLOCK_REALTIME, 3 * MS);
    CHECK_EQ(pthread_mutex_trylock(&mutex), EBUSY);
    CHECK_EQ(pthread_mutex_timedlock(&mutex, &deadline), ETIMEDOUT);
    CHECK(has_passed(CLOCK_REALTIME, deadline));
}

static atomic_int is_held;

static void dies_with_it(void) {
    OK(pthread_mutex_lock(&mutex));
    is_held = 1;
    sleep_ns(5 * MS);
}

int main(void) {
    pthread_mutexattr_t attributes;
    OK(pthread_mutexattr_init(&attributes));
    OK(pthread_mutexattr_setprotocol(&attributes, PTHREAD_PRIO_INHERIT));
    OK(pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST));
    OK(pthread_mutex_init(&mutex, &attributes));
    RUN(in_parallel(add_under_lock));
    CHECK_EQ(total, 25 * THREADS * (THREADS - 1));

    OK(pthread_mutex_lock(&mutex));
    RUN(everywhere(finds_it_taken));
    OK(pthread_mutex_unlock(&mutex));

    pthread_t owner = start(dies_with_it);
    WAIT_UNTIL(is_held);
    CHECK_EQ(pthread_mutex_lock(&mutex), EOWNERDEAD);
    OK(pthread_mutex_consistent(&mutex) | pthread_mutex_unlock(&mutex));
    join(owner);
}
