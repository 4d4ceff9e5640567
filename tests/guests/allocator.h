// For guests whose `malloc` is tcmalloc's, which trusts the size that it is told at `free`.
#pragma once

#include "guest.h"
#include <malloc.h>

size_t nallocx(size_t size, int flags) __attribute__((weak));
void tc_free_sized(void *block, size_t size) __attribute__((weak));

static inline void sizes_arrive_unchanged(void) {
    CHECK(nallocx && tc_free_sized);
    for (size_t size = 32 << 10; size <= 256 << 10; size *= 2) {
        void *block = malloc(size);
        CHECK_EQ(malloc_usable_size(block), nallocx(size, 0));
        tc_free_sized(block, size);
    }
}
