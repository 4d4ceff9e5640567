// Allocations of every size keep their content and their errors, and library calls are bound.
// linkages: all
#include "guest.h"
#include <malloc.h>

// Hidden from the compiler, which would otherwise fold the calls away.
static volatile size_t HUGE = SIZE_MAX, SIZES[] = {0, 1, 32767, 32768, 32769, 200000, 1 << 21};

static void blocks_hold_what_was_asked_for(void) {
    for (size_t i = 0; i < sizeof SIZES / sizeof *SIZES; i++) {
        size_t size = SIZES[i];
        unsigned char *zeroed = calloc(size, 3), *block = malloc(size);
        CHECK(malloc_usable_size(zeroed) >= 3 * size && malloc_usable_size(block) >= size);
        for (size_t at = 0; at < 3 * size; at++) CHECK_EQ(zeroed[at], 0);
        memset(block, 7, size);
        block = realloc(block, 2 * size + 1);
        CHECK(malloc_usable_size(block) > 2 * size);
        for (size_t at = 0; at < size; at++) CHECK_EQ(block[at], 7);
        free(block);
        free(zeroed);
    }
}

static void impossible_sizes_fail(void) {
    void *volatile result;
    CHECK(!(result = malloc(HUGE)) && !(result = malloc(HUGE - 4095)));
    CHECK(!(result = realloc(NULL, HUGE - 100)));
    // These products wrap round to ordinary sizes.
    CHECK(!(result = calloc(HUGE, HUGE - 40000)) && !(result = calloc(HUGE / 2 + 20001, 2)));
}

int main(void) {
    RUN(everywhere(blocks_hold_what_was_asked_for));
    RUN(everywhere(impossible_sizes_fail));
}
