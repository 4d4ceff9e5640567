// An initialiser runs once, and everyone waits for it.
#include "guest.h"

#define CONTROLS 20

static pthread_once_t controls[CONTROLS];
static volatile int runs[CONTROLS];
static __thread int current;

static void initialise(void) {
    int before = runs[current];
    sleep_ns(2 * MS);
    runs[current] = before + 1;
}

static void race(long index) {
    (void)index;
    for (current = 0; current < CONTROLS; current++) {
        OK(pthread_once(&controls[current], initialise));
        CHECK_EQ(runs[current], 1);
    }
}

int main(void) {
    RUN(in_parallel(race));
    for (int i = 0; i < CONTROLS; i++) CHECK_EQ(runs[i], 1);
}
