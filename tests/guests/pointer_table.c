// A loop over a table of pointers sees the latest stores, and the entries that it skips may point
// at anything.
#include "guest.h"

#define ENTRIES 96
#define BLOCK_PAGES 12
#define ROUNDS 3

static struct entry {
    volatile long *block;
    bool is_live;
} table[ENTRIES];
static pthread_barrier_t barrier;

static long slot_of(long thread) { return thread * 2 * PAGE / (long)sizeof(long) + 5; }

// Every fourth block is by turns unmapped, and mapped but forbidden.
static void make_table(void) {
    for (long i = 0; i < ENTRIES; i++) {
        char *block = map_pages(BLOCK_PAGES, i % 8 == 3 ? PROT_NONE : READ_WRITE);
        table[i] = (struct entry){(long *)block, i % 4 != 3};
    }
    for (long i = 7; i < ENTRIES; i += 8) OK(munmap((void *)table[i].block, BLOCK_PAGES * PAGE));
}

static void write_and_read(long index) {
    long mine = slot_of(index), theirs = slot_of((index + 1) % THREADS);
    for (long round = 1; round <= ROUNDS; round++) {
        for (struct entry *it = table; it < table + ENTRIES; it++)
            if (it->is_live) it->block[mine] = round * ENTRIES + (it - table);
        pthread_barrier_wait(&barrier);
        for (struct entry *it = table; it < table + ENTRIES; it++)
            if (it->is_live) CHECK_EQ(it->block[theirs], round * ENTRIES + (it - table));
        pthread_barrier_wait(&barrier);
    }
}

// Guesses that ran into those blocks must have left nothing in them.
static void check_forbidden(void) {
    for (long i = 3; i < ENTRIES; i += 8) {
        OK(mprotect((void *)table[i].block, BLOCK_PAGES * PAGE, PROT_READ));
        CHECK(all_bytes_are((void *)table[i].block, BLOCK_PAGES * PAGE, 0));
    }
}

int main(void) {
    OK(pthread_barrier_init(&barrier, NULL, THREADS));
    make_table();
    RUN(in_parallel(write_and_read));
    RUN(check_forbidden());
}
