// A mapping that grows, shrinks or moves takes along pages that other threads wrote.
#include "faults.h"

static char *area, *vacated;

static void fill_own_page(long index) { memset(area + index * PAGE, index + 1, PAGE); }

static void see_contents(void) {
    for (int i = 0; i < THREADS; i++) CHECK(all_bytes_are(area + i * PAGE, PAGE, i + 1));
}

static void see_it_vacated(void) { CHECK_EQ(attempt(LOAD, vacated), UNMAPPED); }

static void grows_in_place_if_there_is_room(void) {
    area = map_pages(THREADS + 3, READ_WRITE);
    in_parallel(fill_own_page);
    area[THREADS * PAGE] = 'x';
    CHECK_EQ(mremap(area, (THREADS + 2) * PAGE, THREADS * PAGE, 0), area);
    vacated = area + THREADS * PAGE;
    everywhere(see_it_vacated);
    CHECK_EQ(mremap(area, THREADS * PAGE, (THREADS + 2) * PAGE, 0), area);
    CHECK(all_bytes_are(vacated, 2 * PAGE, 0));
    everywhere(see_contents);
}

// The last page of the first mapping is still in the way.
static void moves_if_it_must(void) {
    vacated = area;
    CHECK_FAILS(mremap(area, (THREADS + 2) * PAGE, 64 * PAGE, 0), ENOMEM);
    in_parallel(fill_own_page);
    area = MUST(mremap(area, (THREADS + 2) * PAGE, 64 * PAGE, MREMAP_MAYMOVE));
    everywhere(see_it_vacated);
    everywhere(see_contents);
    CHECK(all_bytes_are(area + THREADS * PAGE, (64 - THREADS) * PAGE, 0));
}

static void moves_where_it_is_told(void) {
    char *target = map_pages(64, READ_WRITE);
    memset(target, 'x', 64 * PAGE);
    OK(mprotect(area, 64 * PAGE, PROT_READ));
    area = MUST(mremap(area, 64 * PAGE, 64 * PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, target));
    CHECK_EQ(area, target);
    everywhere(see_contents);
    CHECK(all_bytes_are(area + 63 * PAGE, PAGE, 0));
    CHECK_EQ(attempt(STORE, area), FORBIDDEN);
}

// What realloc does to a large array.
static void keep_growing(long index) {
    char *own = map_pages(1, READ_WRITE);
    for (long count = 1; count < 24; count++) {
        memset(own + (count - 1) * PAGE, index + 1, PAGE);
        own = MUST(mremap(own, count * PAGE, (count + 1) * PAGE, MREMAP_MAYMOVE));
        CHECK(all_bytes_are(own, count * PAGE, index + 1));
    }
}

int main(void) {
    RUN(grows_in_place_if_there_is_room());
    RUN(moves_if_it_must());
    RUN(moves_where_it_is_told());
    RUN(in_parallel(keep_growing));
}
