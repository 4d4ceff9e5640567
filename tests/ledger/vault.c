#include "ledger.h"
#include <sys/mman.h>

enum { VISITS_PER_ROUND = 4, LONGEST_RUN = 4, LARGEST_MAPPING = 12 };

// The vault is cut into a stripe for each teller, and the stripes change hands every round.
static char *vault;
static uint64_t *seeds;
static size_t stripe_pages;

static struct OWN_PAGE {
    char *start;
    size_t size;
    uint64_t seed;
} mappings[TELLERS];

void open_vault(size_t size) {
    stripe_pages = size / PAGE / TELLERS;
    EXPECT(stripe_pages > LONGEST_RUN);
    vault = map(size);
    seeds = map(size / PAGE * sizeof *seeds);
    // The odd stripes start untouched.
    for (size_t page = 0; page < stripe_pages * TELLERS; page++)
        if (page / stripe_pages % 2 == 0)
            fill(vault + page * PAGE, PAGE, seeds[page] = mix(page, 1));
}

static void check_pages(size_t first, size_t count) {
    for (size_t page = first; page < first + count; page++)
        EXPECT(is_filled(vault + page * PAGE, PAGE, seeds[page]));
}

void visit_vault(Teller *teller) {
    size_t stripe = (teller->id + teller->round) % TELLERS;
    for (int i = 0; i < VISITS_PER_ROUND; i++) {
        size_t count = 1 + draw(teller) % LONGEST_RUN;
        size_t first = stripe * stripe_pages + draw(teller) % (stripe_pages - count + 1);
        check_pages(first, count);
        uint64_t choice = draw(teller) % 16;
        if (choice == 0) {
            EXPECT(madvise(vault + first * PAGE, count * PAGE, MADV_DONTNEED) == 0);
            fill(seeds + first, count * sizeof *seeds, 0);
        } else if (choice < 8) {
            for (size_t page = first; page < first + count; page++)
                fill(vault + page * PAGE, PAGE, seeds[page] = choice == 1 ? 0 : draw(teller));
        }
    }
}

void audit_vault(void) { check_pages(0, stripe_pages * TELLERS); }

void check_mapping_of(int teller) {
    EXPECT(is_filled(mappings[teller].start, mappings[teller].size, mappings[teller].seed));
}

void change_mapping(Teller *teller) {
    if (draw(teller) % 4) return;
    typeof(*mappings) *own = &mappings[teller->id];
    size_t size = (1 + draw(teller) % LARGEST_MAPPING) * PAGE, kept = 0;
    if (own->start && draw(teller) % 2) {
        kept = size < own->size ? size : own->size;
        EXPECT(mprotect(own->start, own->size, PROT_READ | PROT_WRITE) == 0);
        own->start = mremap(own->start, own->size, size, MREMAP_MAYMOVE);
        EXPECT(own->start != MAP_FAILED);
    } else {
        EXPECT(!own->start || munmap(own->start, own->size) == 0);
        own->start = map(size);
    }
    EXPECT(is_filled(own->start, kept, own->seed));
    EXPECT(is_filled(own->start + kept, size - kept, 0));
    own->size = size;
    // Left untouched, a new mapping must not show an old one's bytes after a restore.
    own->seed = kept || draw(teller) % 2 ? draw(teller) : 0;
    if (own->seed) fill(own->start, size, own->seed);
    EXPECT(mprotect(own->start, size, PROT_READ) == 0);
}
