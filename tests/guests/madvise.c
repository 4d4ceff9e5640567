// Discarded pages read as zeroes in every thread, and mere hints change nothing.
#include "guest.h"

static pthread_barrier_t barrier;
static char *area;

// All read the pages, one discards the middle, and all look again.
static void discard_in_turn(long index) {
    for (long round = 0; round < 3 * THREADS; round++) {
        if (round % THREADS == index) memset(area, round + 1, 4 * PAGE);
        pthread_barrier_wait(&barrier);
        if (round % 2) CHECK(all_bytes_are(area, 4 * PAGE, round + 1));
        pthread_barrier_wait(&barrier);
        if (round / 3 == index) OK(madvise(area + PAGE, 2 * PAGE, MADV_DONTNEED));
        pthread_barrier_wait(&barrier);
        CHECK(all_bytes_are(area + PAGE, 2 * PAGE, 0));
        CHECK(area[PAGE - 1] == round + 1 && area[3 * PAGE] == round + 1);
        pthread_barrier_wait(&barrier);
    }
}

static void hints_keep_data(void) {
    int hints[] = {MADV_RANDOM, MADV_SEQUENTIAL, MADV_WILLNEED, MADV_DONTDUMP, MADV_NORMAL};
    memset(area, 'h', 4 * PAGE);
    for (size_t i = 0; i < sizeof hints / sizeof *hints; i++) OK(madvise(area, 4 * PAGE, hints[i]));
    CHECK(all_bytes_are(area, 4 * PAGE, 'h'));
}

static void a_store_after_free_is_kept(void) {
    OK(madvise(area, PAGE, MADV_FREE));
    area[0] = 'f';
    sleep_ns(MS);
    CHECK(all_bytes_are(area, 1, 'f'));
}

int main(void) {
    area = map_pages(4, READ_WRITE);
    OK(pthread_barrier_init(&barrier, NULL, THREADS));
    RUN(in_parallel(discard_in_turn));
    RUN(everywhere(hints_keep_data));
    RUN(everywhere(a_store_after_free_is_kept));
}
