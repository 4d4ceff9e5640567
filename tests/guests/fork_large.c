// A child gets a snapshot of a heap that, in churn, no node can hold, and both then rewrite it.
// memory: 12M
#include "children.h"

#define SHARE (2560 * 1024L)

static char *heap;

static void fill_share(long index) { memset(heap + index * SHARE, 'a' + index, SHARE); }
static void spoil_share(long index) { memset(heap + index * SHARE, 'p', SHARE); }

static void check_and_rewrite(void) {
    for (long index = 0; index < THREADS; index++) {
        CHECK(all_bytes_are(heap + index * SHARE, SHARE, 'a' + index));
    }
    memset(heap, 'c', 2 * SHARE);
    CHECK(all_bytes_are(heap, 2 * SHARE, 'c'));
}

int main(void) {
    int ends[2];
    char byte;
    OK(pipe(ends));
    heap = map_pages(THREADS * SHARE / PAGE, READ_WRITE);
    RUN(in_parallel(fill_share));
    pid_t child = MUST(fork());
    if (child == 0) {
        CHECK_EQ(read(ends[0], &byte, 1), 1);
        check_and_rewrite();
        _exit(0);
    }
    RUN(in_parallel(spoil_share));
    write_text(ends[1], "x");
    OK(status_of(child));
    CHECK(all_bytes_are(heap, THREADS * SHARE, 'p'));
}
