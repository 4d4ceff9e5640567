/* Runs of pages, read and written in order, upwards or downwards. They invite read-ahead into a
 * neighbour's run, and there are enough of them to force pages out of a small memory. */
#include "memtest.h"

#include <stdlib.h>

enum { RUN_PAGES = 24 }; /* so that runs share extents and cross them */

struct run {
    pthread_rwlock_t lock;
    uint64_t version;
};

static struct {
    uint8_t *pages;
    struct run *runs;
    size_t count;
} ALONE area;

void prepare_sweep(void) {
    area.count = (options.sweep_mb << 20) / PAGE / RUN_PAGES;
    area.pages = map_extents(area.count * RUN_PAGES * PAGE);
    area.runs = calloc(area.count, sizeof *area.runs);
    require(area.runs, "calloc");
    for (size_t run = 0; run < area.count; run++)
        pthread_rwlock_init(&area.runs[run].lock, NULL);
}

/* One word of each page holds the version times a number of its own, which also catches pages that
 * changed places. */
static void visit_page(struct thread *self, size_t page, uint64_t version, bool writes) {
    uint64_t step = mix(options.seed, page) | 1;
    uint64_t *word = (uint64_t *)(area.pages + page * PAGE) + step % (PAGE / 8);
    uint64_t found = writes ? __atomic_fetch_add(word, step, __ATOMIC_RELAXED) : LOAD(*word);
    if (sabotaged(self, STALE_PAGE))
        found -= step;
    if (found != version * step)
        violation("wrong page", word,
                  "a swept page holds 0x%016lx; version %lu is 0x%016lx and each adds 0x%016lx",
                  found, version, version * step, step);
}

void sweep(struct thread *self, const struct site *site __attribute__((unused))) {
    size_t index = below(&self->random, area.count);
    struct run *run = &area.runs[index];
    bool writes = below(&self->random, 3) == 0, upwards = below(&self->random, 4) != 0;
    (writes ? pthread_rwlock_wrlock : pthread_rwlock_rdlock)(&run->lock);
    for (int page = 0; page < RUN_PAGES; page++)
        visit_page(self, index * RUN_PAGES + (upwards ? page : RUN_PAGES - 1 - page), run->version,
                   writes);
    if (writes)
        run->version++;
    pthread_rwlock_unlock(&run->lock);
}
