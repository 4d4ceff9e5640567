// The mutexes that a thread holds when it ends pass to the next, marked as abandoned.
#include "guest.h"

#define MUTEXES 3

// A page each, so that walking the dead thread's list needs several.
static struct { _Alignas(PAGE) pthread_mutex_t mutex; } slots[MUTEXES];
static int deaths;

static void make_mutexes(void) {
    pthread_mutexattr_t attributes;
    OK(pthread_mutexattr_init(&attributes));
    OK(pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST));
    for (int i = 0; i < MUTEXES; i++) OK(pthread_mutex_init(&slots[i].mutex, &attributes));
}

static void inherit_and_die(long index) {
    for (int i = 0; i < MUTEXES; i++) {
        int result = pthread_mutex_lock(&slots[i].mutex);
        CHECK_EQ(result, deaths ? EOWNERDEAD : 0);
        if (result) OK(pthread_mutex_consistent(&slots[i].mutex));
    }
    sleep_ns(index * MS);
    deaths++;
}

static void each_death_wakes_a_waiter(void) {
    REPEAT(4) in_parallel(inherit_and_die);
    CHECK_EQ(deaths, 4 * THREADS);
}

static void find_it_ruined(void) { CHECK_EQ(pthread_mutex_lock(&slots[0].mutex), ENOTRECOVERABLE); }

static void unrepaired_it_is_lost(void) {
    CHECK_EQ(pthread_mutex_lock(&slots[0].mutex), EOWNERDEAD);
    OK(pthread_mutex_unlock(&slots[0].mutex));
    everywhere(find_it_ruined);
}

int main(void) {
    make_mutexes();
    RUN(each_death_wakes_a_waiter());
    RUN(unrepaired_it_is_lost());
}
