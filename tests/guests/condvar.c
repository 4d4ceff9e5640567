// Condition variables lose no wake-up, and time out on either clock. musl's use futex requeueing.
// linkages: pie musl-static
#include "guest.h"

#define ITEMS_EACH 100
#define CAPACITY 4

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t has_item = PTHREAD_COND_INITIALIZER, has_room = PTHREAD_COND_INITIALIZER;
static long queue[CAPACITY], head, tail;
static int deliveries[THREADS / 2 * ITEMS_EACH];

static void produce(long item) {
    while (tail - head == CAPACITY) OK(pthread_cond_wait(&has_room, &mutex));
    queue[tail++ % CAPACITY] = item;
    OK(pthread_cond_signal(&has_item));
}

static void consume(void) {
    while (tail == head) OK(pthread_cond_wait(&has_item, &mutex));
    deliveries[queue[head++ % CAPACITY]]++;
    OK(pthread_cond_signal(&has_room));
}

static void use_queue(long index) {
    for (long i = 0; i < ITEMS_EACH; i++) {
        OK(pthread_mutex_lock(&mutex));
        index % 2 ? produce(index / 2 * ITEMS_EACH + i) : consume();
        OK(pthread_mutex_unlock(&mutex));
    }
}

static void queue_delivers_each_item_once(void) {
    in_parallel(use_queue);
    for (long item = 0; item < THREADS / 2 * ITEMS_EACH; item++) CHECK_EQ(deliveries[item], 1);
}

static pthread_cond_t turn_changed = PTHREAD_COND_INITIALIZER;
static long turn;

static void take_turns(long index) {
    REPEAT(20) {
        OK(pthread_mutex_lock(&mutex));
        // So long a time-out can only expire if a broadcast was lost.
        struct timespec deadline = deadline_in(CLOCK_REALTIME, 3600000 * MS);
        while (turn % THREADS != index)
            OK(pthread_cond_timedwait(&turn_changed, &mutex, &deadline));
        turn++;
        OK(pthread_cond_broadcast(&turn_changed));
        OK(pthread_mutex_unlock(&mutex));
    }
}

static void broadcast_reaches_everyone(void) {
    in_parallel(take_turns);
    CHECK_EQ(turn, 20 * THREADS);
}

static void time_out(long index) {
    clockid_t clock = index % 2 ? CLOCK_MONOTONIC : CLOCK_REALTIME;
    pthread_condattr_t attributes;
    pthread_cond_t never;
    OK(pthread_condattr_init(&attributes));
    OK(pthread_condattr_setclock(&attributes, clock));
    OK(pthread_cond_init(&never, &attributes));
    OK(pthread_mutex_lock(&mutex));
    for (long wait = -5 * MS; wait <= 25 * MS; wait += 5 * MS) {
        struct timespec deadline = deadline_in(clock, wait);
        int result;
        while ((result = pthread_cond_timedwait(&never, &mutex, &deadline)) == 0) continue;
        CHECK_EQ(result, ETIMEDOUT);
        CHECK(has_passed(clock, deadline));
        CHECK_EQ(pthread_mutex_trylock(&mutex), EBUSY);
    }
    OK(pthread_mutex_unlock(&mutex));
    OK(pthread_cond_destroy(&never));
}

int main(void) {
    RUN(queue_delivers_each_item_once());
    RUN(broadcast_reaches_everyone());
    RUN(in_parallel(time_out));
}
