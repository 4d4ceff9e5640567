// Old content beyond the top of a growing heap stays forbidden, though it is evicted or gathered onto
// the node where the heap grows.
#include "faults.h"

enum { HEAP_PAGES = 24, OPEN_PAGES = 2, BALLAST_PAGES = 5 * MIB / PAGE, OLD = 9 };

static char *heaps[THREADS];

static void grow(long index) {
    for (long page = 0; page < OPEN_PAGES; page++) {
        OK(mprotect(heaps[index] + page * PAGE, PAGE, READ_WRITE));
        heaps[index][page * PAGE] = 7;
    }
}

// Far enough from the top that no read-ahead has fetched it.
static char *old_content(int index) { return heaps[index] + (HEAP_PAGES - 1) * PAGE; }

static void is_forbidden(void) {
    for (int i = 0; i < THREADS; i++) CHECK_EQ(attempt(LOAD, old_content(i)), FORBIDDEN);
}

static void stays_forbidden(void) {
    for (int i = 0; i < THREADS; i++) {
        heaps[i] = map_pages(HEAP_PAGES, PROT_NONE);
        OK(mprotect(old_content(i), PAGE, READ_WRITE));
        memset(old_content(i), OLD, PAGE);
        OK(mprotect(old_content(i), PAGE, PROT_NONE));
    }
    in_parallel(grow);

    // More than a tight node can hold, and then time for a restless job to be gathered.
    char *ballast = map_pages(BALLAST_PAGES, READ_WRITE);
    memset(ballast, 1, BALLAST_PAGES * PAGE);
    sleep_ns(130 * MS);
    everywhere(is_forbidden);

    OK(munmap(ballast, BALLAST_PAGES * PAGE));
    for (int i = 0; i < THREADS; i++) {
        OK(mprotect(old_content(i), PAGE, PROT_READ));
        CHECK(all_bytes_are(old_content(i), PAGE, OLD));
    }
}

int main(void) { RUN(everywhere(stays_forbidden)); }
