// Threads that spin, and never enter the kernel, still see each other's stores.
#include "guest.h"

#define ROUNDS 2000

static pthread_spinlock_t lock;
static volatile long total;
static atomic_int arrived, ball;

static void add(long index) {
    (void)index;
    arrived++;
    while (arrived < THREADS) __builtin_ia32_pause();
    REPEAT(ROUNDS) {
        OK(pthread_spin_lock(&lock));
        long before = total;
        REPEAT(20) __builtin_ia32_pause();
        total = before + 1;
        OK(pthread_spin_unlock(&lock));
    }
}

static void excludes(void) {
    OK(pthread_spin_init(&lock, PTHREAD_PROCESS_PRIVATE));
    in_parallel(add);
    CHECK_EQ(total, THREADS * ROUNDS);
}

static void *rally(void *side) {
    for (int stroke = (long)side; stroke < 100; stroke += 2) {
        while (ball != stroke) __builtin_ia32_pause();
        ball = stroke + 1;
    }
    return NULL;
}

static void spinning_readers_do_not_starve_a_writer(void) {
    pthread_t other = spawn(rally, (void *)1);
    rally(NULL);
    join(other);
}

int main(void) {
    RUN(excludes());
    RUN(spinning_readers_do_not_starve_a_writer());
}
