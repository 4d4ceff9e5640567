// Semaphores pass a token round, bound how many are inside, and time out.
// linkages: pie musl-static
#include "guest.h"

#define LAPS 100
#define SEATS 2

static sem_t turn[THREADS], seats;
static long token;
static atomic_int seated;

static void pass_token(long index) {
    for (long lap = 0; lap < LAPS; lap++) {
        OK(sem_wait(&turn[index]));
        CHECK_EQ(token++, lap * THREADS + index);
        OK(sem_post(&turn[(index + 1) % THREADS]));
    }
}

static void token_goes_round(void) {
    // Every other semaphore is process-shared, and so uses a futex that is not private.
    for (long i = 0; i < THREADS; i++) OK(sem_init(&turn[i], i % 2, i == 0));
    in_parallel(pass_token);
}

static void sit_down(long index) {
    REPEAT(40) {
        OK(sem_wait(&seats));
        CHECK(++seated <= SEATS);
        sleep_ns(index);
        seated--;
        OK(sem_post(&seats));
    }
}

static void count_is_a_bound(void) {
    OK(sem_init(&seats, 0, SEATS));
    in_parallel(sit_down);
    int free_seats;
    OK(sem_getvalue(&seats, &free_seats));
    CHECK_EQ(free_seats, SEATS);
}

static void empty_times_out(void) {
    sem_t empty;
    OK(sem_init(&empty, 0, 0));
    CHECK_FAILS(sem_trywait(&empty), EAGAIN);
    struct timespec deadline = deadline_in(CLOCK_REALTIME, 10 * MS);
    CHECK_FAILS(sem_timedwait(&empty, &deadline), ETIMEDOUT);
    CHECK(has_passed(CLOCK_REALTIME, deadline));
}

int main(void) {
    RUN(token_goes_round());
    RUN(count_is_a_bound());
    RUN(everywhere(empty_times_out));
}
