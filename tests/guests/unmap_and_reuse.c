// What is mapped where something was just unmapped holds zeroes, and keeps what is then stored. The old
// pages may be destroyed after munmap has returned, so checkpoints and moves come in the midst of that.
#include "guest.h"

enum { ROUNDS = 40, SLOT_PAGES = 512, STRIDE_PAGES = 61 };

static char *slots;
static pthread_barrier_t turn;

static char *slot(long index) { return slots + index % THREADS * SLOT_PAGES * PAGE; }

static void replace_marks(char *start, char old, char new) {
    for (long page = 0; page < SLOT_PAGES; page += STRIDE_PAGES) {
        CHECK_EQ(start[page * PAGE], old);
        start[page * PAGE] = new;
    }
}

static void reuse(long me) {
    for (int round = 1; round <= ROUNDS; round++) {
        replace_marks(slot(me + round), 0, round);
        pthread_barrier_wait(&turn);
        replace_marks(slot(me + round + 1), round, -round);
        pthread_barrier_wait(&turn);
        OK(munmap(slot(me), SLOT_PAGES * PAGE));
        if (round % 2) sched_yield();
        MUST(mmap(slot(me), SLOT_PAGES * PAGE, READ_WRITE, ANONYMOUS | MAP_FIXED, -1, 0));
        pthread_barrier_wait(&turn);
    }
}

int main(void) {
    slots = map_pages(THREADS * SLOT_PAGES, READ_WRITE);
    OK(pthread_barrier_init(&turn, NULL, THREADS));
    RUN(in_parallel(reuse));
}
