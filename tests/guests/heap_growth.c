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

static void fill_the_rest(void) {
    OK(mprotect(top, STEPS * PAGE, READ_WRITE));
    memset(top, 9, STEPS * PAGE);
    OK(mprotect(top, STEPS * PAGE, PROT_NONE));
}

static void grow_by_a_page(void) {
    OK(mprotect(top, PAGE, READ_WRITE));
    *top = 7;
    top += PAGE;
    CHECK_EQ(attempt(LOAD, top), FORBIDDEN);
    CHECK_EQ(attempt(STORE, top + PAGE), FORBIDDEN);
}

/* What lies beyond the top is forbidden even if it has content, wherever that is. */
static void grow_towards_old_content(void) {
    top = heap = map_pages(2 * STEPS, PROT_NONE);
    REPEAT(3) grow_by_a_page();
    fill_the_rest();
    REPEAT(3) grow_by_a_page();
    join(start(fill_the_rest));
    REPEAT(STEPS / 2) grow_by_a_page();
    CHECK_EQ(top[-1], 9);
}

int main(void) {
    RUN(everywhere(grow_towards_old_content));
    for (int round = 0; round < 5; round++) RUN(is_the_same_for_all());
}
