// A reservation that one thread opens up bit by bit is, at each step, the same for all threads.
#include "faults.h"

enum { STEPS = 48, STEP_PAGES = 3 };

static char *heap, *top;

static void ends_at_the_top(void) {
    CHECK_EQ(attempt(LOAD, top - 1), NO_FAULT);
    CHECK(all_bytes_are(heap, top - heap, 7));
    CHECK_EQ(attempt(LOAD, top), FORBIDDEN);
}

static void grow(void) {
    for (int step = 0; step < STEPS / 2; step++, top += STEP_PAGES * PAGE) {
        CHECK_EQ(attempt(STORE, top), FORBIDDEN);
        OK(mprotect(top, STEP_PAGES * PAGE, READ_WRITE));
        memset(top, 7, STEP_PAGES * PAGE);
    }
}

static void unmap(void) { OK(munmap(heap, top - heap + PAGE)); }

/* Whoever grew the heap last has to lose the rights that it gave itself. */
static void grow_and_lose_it(void) {
    grow();
    join(start(unmap));
    CHECK_EQ(attempt(LOAD, top - 1), UNMAPPED);
    CHECK(mmap(heap, top - heap, READ_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0) == heap);
    CHECK(all_bytes_are(heap, top - heap, 0));
}

static void is_the_same_for_all(void) {
    top = heap = map_pages(STEPS * STEP_PAGES + 1, PROT_NONE);
    join(start(grow));
    everywhere(ends_at_the_top);
    join(start(grow_and_lose_it));
}

int main(void) {
    for (int round = 0; round < 5; round++) RUN(is_the_same_for_all());
}
