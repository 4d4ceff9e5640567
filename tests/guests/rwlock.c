// Readers share a lock, and never see a writer's work half done.
// linkages: pie musl-static
#include "guest.h"

#define ROUNDS 90

static pthread_rwlock_t lock = PTHREAD_RWLOCK_INITIALIZER;
// Two pages apart, so that they travel separately.
static volatile struct {
    long first;
    char gap[2 * PAGE];
    long second;
} pair;
static atomic_int readers;

static void read_or_write(long index) {
    for (long round = 0; round < ROUNDS; round++) {
        if ((round + index) % 3 == 0) {
            OK(pthread_rwlock_wrlock(&lock));
            pair.first++;
            sleep_ns(1);
            pair.second++;
        } else {
            OK(pthread_rwlock_rdlock(&lock));
            CHECK_EQ(pair.first, pair.second);
        }
        OK(pthread_rwlock_unlock(&lock));
    }
}

static void writers_exclude_everyone(void) {
    in_parallel(read_or_write);
    CHECK_EQ(pair.second, THREADS * ROUNDS / 3);
}

static void read_together(long index) {
    (void)index;
    OK(pthread_rwlock_rdlock(&lock));
    readers++;
    WAIT_UNTIL(readers == THREADS);
    OK(pthread_rwlock_unlock(&lock));
}

static void find_it_taken(void) {
    CHECK_EQ(pthread_rwlock_tryrdlock(&lock), EBUSY);
    CHECK_EQ(pthread_rwlock_trywrlock(&lock), EBUSY);
    struct timespec deadline = deadline_in(CLOCK_REALTIME, 10 * MS);
    CHECK_EQ(pthread_rwlock_timedrdlock(&lock, &deadline), ETIMEDOUT);
    CHECK(has_passed(CLOCK_REALTIME, deadline));
    CHECK_EQ(pthread_rwlock_timedwrlock(&lock, &deadline), ETIMEDOUT);
}

static void waiters_time_out(void) {
    OK(pthread_rwlock_wrlock(&lock));
    everywhere(find_it_taken);
    OK(pthread_rwlock_unlock(&lock));
}

int main(void) {
    RUN(writers_exclude_everyone());
    RUN(in_parallel(read_together));
    RUN(waiters_time_out());
}
