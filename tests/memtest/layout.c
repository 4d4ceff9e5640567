/* Packs the checked objects round page boundaries, so that unrelated threads share pages and cache
 * lines. A site takes 16 pages, numbered from its boundary:
 *
 *   pages -1 and 0   one object across the boundary; cells, counters and a baton on both sides
 *   pages 0 to 2     one long cell
 *   pages 3 to 14    two addresses for each of two plots
 */
#include "memtest.h"

#include <sys/mman.h>

enum { SITE_BYTES = 16 * PAGE };
enum straddler { A_CELL, A_BATON, AN_ADDED_COUNTER, A_SWAPPED_COUNTER, STRADDLERS };

struct site sites[SITES] ALONE;
static struct plot plots[SITES][PLOTS_PER_SITE] ALONE;

/* The free space on both sides of a boundary. */
struct packer {
    uint8_t *boundary, *low, *high;
    uint64_t *random;
};

uint8_t *map_extents(size_t bytes) {
    uint8_t *start =
        mmap(NULL, bytes + EXTENT, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    require(start != MAP_FAILED, "mmap");
    return start + -(uintptr_t)start % EXTENT;
}

/* The boundary falls inside a word of the object, so one instruction needs both pages. */
static uint8_t *straddle(struct packer *packer, size_t length) {
    packer->low = packer->boundary - length / 16 * 8 - 1 - below(packer->random, 7);
    packer->high = packer->low + length;
    return packer->low;
}

static uint8_t *pack(struct packer *packer, size_t length, size_t alignment) {
    if (below(packer->random, 2)) {
        packer->low -= length;
        return packer->low -= (uintptr_t)packer->low % alignment;
    }
    packer->high += -(uintptr_t)packer->high % alignment + length;
    return packer->high - length;
}

static struct span span_at(uint8_t *start, size_t length, uint64_t id) {
    struct span span = {start, length, id};
    fill_span(&span, 0, start);
    return span;
}

static void lay_out_site(int index, uint8_t *boundary, uint64_t *random) {
    enum {
        STRADDLING_LENGTH = 136
    }; /* the same for cells and batons, so that one copy can need four pages */
    struct site *site = &sites[index];
    struct packer packer = {.boundary = boundary, .random = random};
    /* Every fourth boundary is also one between extents; each kind of straddler gets one of those.
     */
    enum straddler straddler = (index + index / 4) % STRADDLERS;
    uint8_t *across = straddle(&packer, straddler <= A_BATON ? STRADDLING_LENGTH : 8);

    site->counters[0] =
        (struct counter){straddler == AN_ADDED_COUNTER ? across : pack(&packer, 8, 8), ADDED};
    site->counters[1] =
        (struct counter){straddler == A_SWAPPED_COUNTER ? across : pack(&packer, 8, 8), SWAPPED};
    site->counters[2] = (struct counter){pack(&packer, 16, 16), ADDED_WIDE};

    uint8_t *baton = straddler == A_BATON ? across : pack(&packer, STRADDLING_LENGTH, 1);
    site->baton.span = span_at(baton, STRADDLING_LENGTH, CELLS + index);
    site->baton.state = (struct baton_state *)pack(&packer, sizeof(struct baton_state), 8);
    pthread_mutex_init(&site->baton.state->lock, NULL);

    for (int c = 0; c < CELLS_PER_SITE; c++) {
        uint8_t *start;
        size_t length;
        if (c == 0 && straddler == A_CELL) {
            start = across, length = STRADDLING_LENGTH;
        } else if (c == CELLS_PER_SITE - 1) {
            size_t margin = 1 + below(random, 300);
            start = boundary + PAGE - margin, length = PAGE + 2 * margin;
        } else {
            length = 1 + below(random, below(random, 2) ? 16 : 200);
            start = pack(&packer, length, 1);
        }
        int id = index * CELLS_PER_SITE + c;
        site->cells[c] = (struct cell){span_at(start, length, id), id % options.threads};
    }

    site->plots = plots[index];
    for (int p = 0; p < PLOTS_PER_SITE; p++) {
        uint8_t *first = boundary + (3 + p * PLOT_PAGES) * PAGE;
        site->plots[p] = (struct plot){
            .lock = PTHREAD_MUTEX_INITIALIZER,
            .here = first,
            .vacant = first + PLOTS_PER_SITE * PLOT_PAGES * PAGE,
            .pages = PLOT_PAGES,
            .protection = PROT_READ | PROT_WRITE,
        };
    }
}

void lay_out_sites(void) {
    uint64_t random = mix(options.seed, 0);
    uint8_t *arena = map_extents((SITES + 3) * SITE_BYTES);
    for (int index = 0; index < SITES; index++) {
        /* In the second half it is plots that lie across extents. */
        size_t shift = index < SITES / 2 ? 0 : 12 * PAGE;
        lay_out_site(index, arena + (index + 1) * SITE_BYTES + shift, &random);
    }
}
