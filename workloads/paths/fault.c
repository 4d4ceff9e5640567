// Times single faults that nobody contends for, and checks what each one reads.
//
//   fault SECONDS BUSY_THREADS
//
// Two threads take turns with some scattered pages. In its turn a thread loads from half of them and
// swaps a word in the rest, and each page has just been written by the other.
// The busy threads compute throughout, and keep changing memory of their own.

#include "paths.h"

// No two are close enough to be fetched together.
enum { PAGES = 256, STRIDE_WORDS = 131 * PAGE_WORDS, BUSY_WORDS = 1 << 18, MOST_TURNS = 1 << 13 };

static _Atomic uint64_t *pages;
static atomic_uint *turn, *is_over;
static double end_us;

struct times {
    size_t count;
    double loads[MOST_TURNS * PAGES / 2], swaps[MOST_TURNS * PAGES / 2];
};

// Descending, so that it looks like no stream.
static _Atomic uint64_t *word(unsigned index) { return pages + (PAGES - index) * STRIDE_WORDS; }

static uint64_t value(unsigned round, unsigned index) { return mix((round + 1ul) * PAGES + index); }

static double time_access(unsigned round, unsigned index, int is_swap) {
    _Atomic uint64_t *at = word(index);
    double began = now_us();
    uint64_t seen = is_swap ? atomic_exchange(at, 1) : *at;
    double ended = now_us();
    if (seen != value(round - 1, index)) error(1, 0, "a stale read in round %u", round);
    return ended - began;
}

static void *take_turns(void *first) {
    struct times *times = map_apart(sizeof *times);
    for (unsigned round = (uintptr_t)first;; round += 2) {
        await(turn, round);
        if (*is_over || round >= MOST_TURNS || (round > 4 && now_us() > end_us)) break;
        // The first turns ask for rights and open connections.
        if (round < 5) times->count = 0;
        // Apart from the stores below, or the loads would be served as stores.
        for (unsigned index = 0; round > 0 && index < PAGES / 2; index++)
            times->loads[times->count + index] = time_access(round, index, 0);
        for (unsigned index = 0; round > 0 && index < PAGES / 2; index++)
            times->swaps[times->count + index] = time_access(round, PAGES / 2 + index, 1);
        times->count += PAGES / 2;
        for (unsigned index = 0; index < PAGES; index++) *word(index) = value(round, index);
        publish(turn, round + 1);
    }
    *is_over = 1;
    publish(turn, UINT_MAX);
    return times;
}

static void *keep_busy(void *seed) {
    volatile uint64_t *own = map_apart(BUSY_WORDS * sizeof *own);
    for (uint64_t state = (uintptr_t)seed + 1; !*is_over;) {
        for (int step = 0; step < 10000; step++) state = mix(state);
        own[state % BUSY_WORDS] = state;
    }
    return 0;
}

int main(int argc, char **argv) {
    if (argc != 3) error(2, 0, "usage: fault SECONDS BUSY_THREADS");
    end_us = now_us() + atof(argv[1]) * 1e6;
    pages = map_apart((PAGES + 1ul) * STRIDE_WORDS * sizeof *pages);
    turn = map_apart(4), is_over = map_apart(4);

    pthread_t other = start(take_turns, 1);
    for (int index = 0; index < atoi(argv[2]); index++) start(keep_busy, index);
    struct times *times = take_turns(0);
    pthread_join(other, 0);
    print_spread("load_us", times->loads, times->count);
    print_spread("store_us", times->swaps, times->count);
}
