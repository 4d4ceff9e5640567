// Thread-local storage is each thread's own, starts from its image, and is destroyed at exit.
// linkages: all
#include "guest.h"

static __thread volatile long initialised = 42;
static __thread _Alignas(256) char zeroed[3 * PAGE];
static pthread_key_t key;
static atomic_int destructions;

// Setting the key again asks for another round of destructors.
static void destroy(void *rounds_left) {
    destructions++;
    if ((long)rounds_left > 1) OK(pthread_setspecific(key, (char *)rounds_left - 1));
}

static void keep_own_values(long index) {
    CHECK_EQ(initialised, 42);
    CHECK(all_bytes_are(zeroed, sizeof zeroed, 0));
    CHECK_EQ(pthread_getspecific(key), NULL);
    initialised = index;
    memset(zeroed, index + 1, sizeof zeroed);
    OK(pthread_setspecific(key, (void *)2));
    REPEAT(20) {
        errno = 1000 + index;
        sleep_ns(MS);
        CHECK_EQ(errno, 1000 + index);
        CHECK_EQ(initialised, index);
        CHECK(all_bytes_are(zeroed, sizeof zeroed, index + 1));
    }
}

static void *increment(void *variable) {
    ++*(volatile long *)variable;
    return NULL;
}

static void others_reach_it_by_address(void) {
    REPEAT(THREADS) join(spawn(increment, (void *)&initialised));
    CHECK_EQ(initialised, 42 + THREADS);
}

int main(void) {
    OK(pthread_key_create(&key, destroy));
    // The second team is given the stacks of the first.
    REPEAT(2) RUN(in_parallel(keep_own_values));
    CHECK_EQ(destructions, 2 * 2 * THREADS);
    RUN(others_reach_it_by_address());
}
