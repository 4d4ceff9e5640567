// Random loads and additions over many pages, of which the first are the most popular (Zipf, 0.8).
//
//   zipf THREADS PAGES SECONDS PERCENT_STORES STEPS [full]
//
// Between accesses a thread computes for STEPS, of about 4 ns each.
// Each page has a name and a count. Every access checks the name, and that the count is no lower than
// this thread last saw it. At the end the counts must add up to the additions that were made.
// The rest of a page is zero, and so travels as a few bytes, unless `full` is given.

#include "paths.h"
#include <math.h>

enum { REMEMBERED = 1024 };

static struct page {
    uint64_t name;
    _Atomic uint64_t count;
    uint64_t rest[PAGE_WORDS - 2];
} *pages;

struct result {
    uint64_t accesses, added, found;
};

static size_t threads, page_count, percent_stores, steps, filled_words;
static double seconds;
static pthread_barrier_t *barrier;

// Inverts the integral of rank^-0.8, taking each rank to be the middle of its own unit.
static size_t draw(uint64_t random, double low, double high) {
    double root = low + (high - low) * (random >> 11) * 0x1p-53;
    size_t rank = root * root * root * root * root + 0.5;
    return rank < 1 ? 0 : rank > page_count ? page_count - 1 : rank - 1;
}

static void access_at_random(uint64_t seed, struct result *result) {
    double low = pow(0.5, 0.2), high = pow(page_count + 0.5, 0.2);
    uint64_t last_seen[REMEMBERED] = {0};
    for (double end = now_us() + seconds * 1e6; now_us() < end; result->accesses++) {
        for (size_t step = 0; step < steps; step++) seed = mix(seed);
        size_t index = draw(mix(++seed), low, high);
        int is_store = mix(++seed) % 100 < percent_stores;
        uint64_t count = is_store ? ++pages[index].count : pages[index].count;
        if (is_store) result->added += mix(index + 1);
        if (pages[index].name != mix(index + 1)) error(1, 0, "page %zu is another's", index);
        if (index >= REMEMBERED) continue;
        if (count < last_seen[index] + is_store) error(1, 0, "page %zu went back", index);
        last_seen[index] = count;
    }
}

static void *work(void *number) {
    size_t first = page_count * (uintptr_t)number / threads;
    size_t end = page_count * ((uintptr_t)number + 1) / threads;
    struct result *result = map_apart(sizeof *result);
    for (size_t index = first; index < end; index++) {
        pages[index].name = mix(index + 1);
        for (size_t word = 0; word < filled_words; word++) pages[index].rest[word] = mix(~index - word);
    }
    pthread_barrier_wait(barrier);
    access_at_random(mix((uintptr_t)number + now_us()), result);
    pthread_barrier_wait(barrier);
    for (size_t index = first; index < end; index++)
        result->found += pages[index].count * mix(index + 1);
    return result;
}

int main(int argc, char **argv) {
    filled_words = argc == 7 && !strcmp(argv[6], "full") ? PAGE_WORDS - 2 : 0;
    if (argc != 6 && !filled_words) error(2, 0, "usage: zipf THREADS PAGES SECONDS PERCENT_STORES STEPS [full]");
    threads = atoi(argv[1]), page_count = atol(argv[2]);
    seconds = atof(argv[3]), percent_stores = atoi(argv[4]), steps = atol(argv[5]);
    pages = map_apart(page_count * sizeof *pages);
    barrier = map_apart(sizeof *barrier);
    pthread_barrier_init(barrier, 0, threads);

    pthread_t *crowd = map_apart(threads * sizeof *crowd);
    for (size_t index = 0; index < threads; index++) crowd[index] = start(work, index);
    struct result total = {0}, *one;
    for (size_t index = 0; index < threads; index++) {
        pthread_join(crowd[index], (void **)&one);
        total.accesses += one->accesses, total.added += one->added, total.found += one->found;
    }
    if (total.added != total.found) error(1, 0, "an addition was lost or made twice");
    printf("accesses %lu\n", total.accesses);
}
