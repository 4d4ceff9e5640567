// Every kind of mutex excludes, and reports misuse and time-outs.
// linkages: all
#include "guest.h"

#define ROUNDS 200

static pthread_mutex_t mutex;
static volatile long total;

static void make_mutex(int kind, int sharing) {
    pthread_mutexattr_t attributes;
    OK(pthread_mutexattr_init(&attributes));
    OK(pthread_mutexattr_settype(&attributes, kind));
    OK(pthread_mutexattr_setpshared(&attributes, sharing));
    OK(pthread_mutex_init(&mutex, &attributes));
}

// Dozing inside the lock makes the others queue, however short the loop is.
static void add(long index) {
    for (long round = 0; round < ROUNDS; round++) {
        OK(pthread_mutex_lock(&mutex));
        long before = total;
        if (round % 8 == index) sleep_ns(1);
        total = before + 1;
        OK(pthread_mutex_unlock(&mutex));
    }
}

static void excludes(int kind, int sharing) {
    make_mutex(kind, sharing);
    total = 0;
    in_parallel(add);
    CHECK_EQ(total, THREADS * ROUNDS);
    OK(pthread_mutex_destroy(&mutex));
}

static void find_it_taken(void) {
    CHECK_EQ(pthread_mutex_trylock(&mutex), EBUSY);
    CHECK_EQ(pthread_mutex_unlock(&mutex), EPERM);
    struct timespec deadline = deadline_in(CLOCK_REALTIME, 10 * MS);
    CHECK_EQ(pthread_mutex_timedlock(&mutex, &deadline), ETIMEDOUT);
    CHECK(has_passed(CLOCK_REALTIME, deadline));
}

static void error_checking_knows_its_owner(void) {
    make_mutex(PTHREAD_MUTEX_ERRORCHECK, PTHREAD_PROCESS_PRIVATE);
    OK(pthread_mutex_lock(&mutex));
    everywhere(find_it_taken);
    CHECK_EQ(pthread_mutex_lock(&mutex), EDEADLK);
    OK(pthread_mutex_unlock(&mutex));
}

static void recursive_counts_its_depth(void) {
    make_mutex(PTHREAD_MUTEX_RECURSIVE, PTHREAD_PROCESS_PRIVATE);
    REPEAT(3) OK(pthread_mutex_lock(&mutex));
    REPEAT(3) {
        join(start(find_it_taken));
        OK(pthread_mutex_unlock(&mutex));
    }
    CHECK_EQ(pthread_mutex_unlock(&mutex), EPERM);
}

int main(void) {
    RUN(excludes(PTHREAD_MUTEX_NORMAL, PTHREAD_PROCESS_PRIVATE));
    RUN(excludes(PTHREAD_MUTEX_NORMAL, PTHREAD_PROCESS_SHARED));
    RUN(excludes(PTHREAD_MUTEX_RECURSIVE, PTHREAD_PROCESS_PRIVATE));
    RUN(excludes(PTHREAD_MUTEX_ERRORCHECK, PTHREAD_PROCESS_PRIVATE));
#ifdef __GLIBC__
    RUN(excludes(PTHREAD_MUTEX_ADAPTIVE_NP, PTHREAD_PROCESS_PRIVATE));
#endif
    RUN(error_checking_knows_its_owner());
    RUN(recursive_counts_its_depth());
}
