// An instruction that needs several pages at once gets them all, while others want them too.
#include "guest.h"

#define ROUNDS 100

static char *pages;

// Both operands cross a boundary, so that one instruction touches four pages. Half of the threads
// copy the other way.
static void copy_across(long index) {
    for (long round = 0; round < ROUNDS; round++) {
        char *low = pages + PAGE - 4, *high = pages + 3 * PAGE - 4;
        char *from = index % 2 ? low : high, *to = index % 2 ? high : low;
        __asm__ volatile("movsq" : "+S"(from), "+D"(to) : : "memory");
        sleep_ns(1);
    }
}

static void copies_finish(void) {
    memset(pages + PAGE - 4, 'x', 8);
    memset(pages + 3 * PAGE - 4, 'x', 8);
    in_parallel(copy_across);
    CHECK(all_bytes_are(pages + PAGE - 4, 8, 'x') && all_bytes_are(pages + 3 * PAGE - 4, 8, 'x'));
}

// One thread counts in a word that spans two pages, while the others pull each page away.
static void count_across(long index) {
    REPEAT(ROUNDS) {
        char *word = pages + (index == 0 ? 5 * PAGE - 4 : (4 + index % 2) * PAGE + 64 * index);
        __asm__ volatile("addq %1, (%0)" : : "r"(word), "r"(1L << 32 | 1) : "memory", "cc");
        sleep_ns(1);
    }
}

static void both_halves_change_once(void) {
    in_parallel(count_across);
    CHECK_EQ(*(int *)(pages + 5 * PAGE - 4), ROUNDS);
    CHECK_EQ(*(int *)(pages + 5 * PAGE), ROUNDS);
}

int main(void) {
    pages = map_pages(6, READ_WRITE);
    RUN(copies_finish());
    RUN(both_halves_change_once());
}
