/* Locked instructions, aligned or across pages.
 *
 * A counter holds the same number in both halves, so a torn access shows at once. Each thread adds
 * up the changes that it made, and between rounds the counter must equal their sum: else one was
 * lost or applied twice. */
#include "memtest.h"

#include <string.h>

static const uint64_t BOTH_HALVES = 0x100000001;

static size_t index_of(const struct site *site, const struct counter *counter) {
    return (site - sites) * COUNTERS_PER_SITE + (counter - site->counters);
}

static uint64_t fetch_add(uint8_t *word, uint64_t value) {
    __asm__ volatile("lock xaddq %0, (%1)" : "+r"(value) : "r"(word) : "cc", "memory");
    return value;
}

static uint64_t swap(uint8_t *word, uint64_t value) {
    __asm__ volatile("xchgq %0, (%1)" : "+r"(value) : "r"(word) : "memory");
    return value;
}

static uint64_t add_by_comparing(uint8_t *word, uint64_t amount) {
    uint64_t old = 0;
    for (bool stored = false; !stored;)
        __asm__ volatile("lock cmpxchgq %3, (%2)"
                         : "+a"(old), "=@ccz"(stored)
                         : "r"(word), "r"(old + amount)
                         : "memory");
    return old;
}

static uint64_t add_to_pair(uint8_t *pair, uint64_t amount) {
    uint64_t low = 0, high = 0;
    for (bool stored = false; !stored;) {
        __asm__ volatile("lock cmpxchg16b (%3)"
                         : "+a"(low), "+d"(high), "=@ccz"(stored)
                         : "r"(pair), "b"(low + amount), "c"(high + amount)
                         : "memory");
        if (low != high)
            violation("torn counter", pair, "cmpxchg16b found 0x%016lx beside 0x%016lx", low, high);
    }
    return low;
}

static void check_seen(struct thread *self, const struct counter *counter, size_t index,
                       uint64_t seen, const char *how) {
    if (seen >> 32 != (uint32_t)seen)
        violation("torn counter", counter->start, "%s found 0x%016lx", how, seen);
    if (counter->kind != SWAPPED && seen < self->last_count[index])
        violation("wrong count", counter->start,
                  "%s found %u, but this thread knows that it reached %u", how, (uint32_t)seen,
                  (uint32_t)self->last_count[index]);
    self->last_count[index] = seen;
}

static void add(struct thread *self, const struct counter *counter, size_t index) {
    uint64_t amount = (1 + below(&self->random, 100)) * BOTH_HALVES;
    if (counter->kind == ADDED_WIDE)
        check_seen(self, counter, index, add_to_pair(counter->start, amount), "lock cmpxchg16b");
    else if (sabotaged(self, TORN_ADD))
        fetch_add(counter->start, (uint32_t)amount);
    else if (below(&self->random, 3) == 0)
        check_seen(self, counter, index, add_by_comparing(counter->start, amount), "lock cmpxchg");
    else if (below(&self->random, 2) == 0)
        check_seen(self, counter, index, fetch_add(counter->start, amount), "lock xadd");
    else if (sabotaged(self, DOUBLE_ADD))
        fetch_add(counter->start, 2 * amount);
    else if (!sabotaged(self, LOST_ADD))
        __asm__ volatile("lock addq %0, (%1)"
                         :
                         : "r"(amount), "r"(counter->start)
                         : "cc", "memory");
    self->last_count[index] += amount;
    self->counted[index] += amount;
}

void count_up(struct thread *self, const struct site *site) {
    const struct counter *counter = &site->counters[below(&self->random, COUNTERS_PER_SITE)];
    size_t index = index_of(site, counter);
    bool loads_are_atomic = (uintptr_t)counter->start % 8 == 0;
    if (loads_are_atomic && below(&self->random, 3) == 0) {
        check_seen(self, counter, index, LOAD(*(uint64_t *)counter->start), "a load");
    } else if (counter->kind == SWAPPED) {
        uint64_t token = below(&self->random, UINT32_MAX) * BOTH_HALVES,
                 old = swap(counter->start, token);
        check_seen(self, counter, index, old, "xchg");
        self->counted[index] += token - old;
    } else {
        add(self, counter, index);
    }
}

/* Also sets the counters back to 0, so that a half never overflows. */
void audit_counters(const struct site *site) {
    for (const struct counter *counter = site->counters;
         counter < site->counters + COUNTERS_PER_SITE; counter++) {
        uint64_t found, sum = 0;
        memcpy(&found, counter->start, sizeof found);
        for (int thread = 0; thread < options.threads; thread++)
            sum += threads[thread].counted[index_of(site, counter)];
        if (found >> 32 != (uint32_t)found)
            violation("torn counter", counter->start, "the audit found 0x%016lx", found);
        if (found != sum)
            violation("wrong count", counter->start,
                      "it holds %u, but the threads' changes in this round add up to %u",
                      (uint32_t)found, (uint32_t)sum);
        memset(counter->start, 0, counter->kind == ADDED_WIDE ? 16 : 8);
    }
}
