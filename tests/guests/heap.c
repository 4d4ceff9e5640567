// malloc across threads, and a heap that is larger than a small node's memory.
// linkages: pie musl-static
#include "guest.h"

#define SLOTS 32
#define LARGE_WORDS (6 * MIB / (long)sizeof(long))

static _Atomic(long *) slots[SLOTS];
static long *large;

static void check_and_free(long *block) {
    if (block) CHECK(all_bytes_are(block + 1, *block, (char)*block));
    free(block);
}

// A block is seldom freed by the thread that made it.
static void trade_blocks(long index) {
    unsigned seed = index;
    REPEAT(100) {
        long size = rand_r(&seed) % (8 << rand_r(&seed) % 12);
        long *block = calloc(1, sizeof *block + size / 2);
        CHECK(all_bytes_are(block + 1, size / 2, 0));
        block = realloc(block, sizeof *block + size);
        memset(block + 1, (char)size, *block = size);
        check_and_free(atomic_exchange(&slots[rand_r(&seed) % SLOTS], block));
    }
}

static void add_index(long index) {
    long share = LARGE_WORDS / THREADS;
    for (long i = index * share; i < (index + 1) * share; i++) large[i] += i;
}

static void one_thread_reads_what_many_wrote(void) {
    large = calloc(LARGE_WORDS, sizeof *large);
    for (long pass = 1; pass <= 2; pass++) {
        in_parallel(add_index);
        for (long i = 0; i < LARGE_WORDS / THREADS * THREADS; i++) CHECK_EQ(large[i], pass * i);
    }
    free(large);
}

int main(void) {
    RUN(in_parallel(trade_blocks));
    for (int i = 0; i < SLOTS; i++) check_and_free(slots[i]);
    RUN(one_thread_reads_what_many_wrote());
}
