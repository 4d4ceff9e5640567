// Once pthread_kill has returned, its signal is pending: a thread that hears so through memory and
// then unblocks the signal runs the handler first.
#include "guest.h"

enum { ROUNDS = 300 };

static struct pair {
    _Alignas(4096) atomic_long sent;
    atomic_long checked;
} pairs[THREADS];
static _Thread_local volatile long handled;

HANDLER(count) { handled++; }

static void *receive(void *argument) {
    struct pair *pair = argument;
    for (long round = 1; round <= ROUNDS; round++) {
        while (pair->sent < round) sched_yield();
        change_mask(SIG_UNBLOCK, SIGUSR1);
        CHECK_EQ(handled, round);
        change_mask(SIG_BLOCK, SIGUSR1);
        pair->checked = round;
    }
    return NULL;
}

static void send(long index) {
    struct pair *pair = &pairs[index];
    pthread_t receiver = spawn(receive, pair);
    for (long round = 1; round <= ROUNDS; round++) {
        OK(pthread_kill(receiver, SIGUSR1));
        pair->sent = round;
        WAIT_UNTIL(pair->checked == round);
    }
    join(receiver);
}

static pthread_t ring[THREADS];
static pthread_barrier_t all_here;

// No sender may wait for a receiver that is waiting for it.
static void signal_the_next(long index) {
    change_mask(SIG_UNBLOCK, SIGUSR1);
    ring[index] = pthread_self();
    pthread_barrier_wait(&all_here);
    REPEAT(50) OK(pthread_kill(ring[(index + 1) % THREADS], SIGUSR1));
    pthread_barrier_wait(&all_here);
    CHECK(handled > 0);
}

int main(void) {
    handle(SIGUSR1, count, 0);
    change_mask(SIG_BLOCK, SIGUSR1);
    OK(pthread_barrier_init(&all_here, NULL, THREADS));
    RUN(in_parallel(send));
    RUN(in_parallel(signal_the_next));
}
