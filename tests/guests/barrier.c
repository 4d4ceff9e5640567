// After a barrier every thread sees what all the others wrote before it.
// linkages: pie musl-static
#include "guest.h"

#define ROUNDS 60

static pthread_barrier_t barrier;
static long side_by_side[THREADS], page_each[THREADS][PAGE / sizeof(long)];
static atomic_int chosen;

static void meet(void) {
    int result = pthread_barrier_wait(&barrier);
    CHECK(result == 0 || result == PTHREAD_BARRIER_SERIAL_THREAD);
    if (result != 0) chosen++;
}

static void step_together(long index) {
    for (long round = 1; round <= ROUNDS; round++) {
        side_by_side[index] = page_each[index][0] = round;
        meet();
        for (long other = 0; other < THREADS; other++) {
            CHECK_EQ(side_by_side[other], round);
            CHECK_EQ(page_each[other][0], round);
        }
        meet();
    }
}

int main(void) {
    OK(pthread_barrier_init(&barrier, NULL, THREADS));
    RUN(in_parallel(step_together));
    CHECK_EQ(chosen, 2 * ROUNDS);
    OK(pthread_barrier_destroy(&barrier));
}
