#include "base.h"

#include <errno.h>
#include <malloc.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static _Atomic uint64_t allocated, peak;

void die(const char *format, ...) {
    va_list args;
    va_start(args, format);
    flockfile(stderr); /* Never released: only the first thread to fail speaks. */
    fprintf(stderr, "%s: ", program_invocation_short_name);
    vfprintf(stderr, format, args);
    fputc('\n', stderr);
    va_end(args);
    _exit(1);
}

void heap_count(int64_t bytes) {
    uint64_t now = allocated += bytes, seen = peak;
    while (now > seen && !atomic_compare_exchange_weak(&peak, &seen, now)) {}
}

static void *counted(void *block, size_t bytes) {
    if (!block) die("out of memory allocating %zu bytes", bytes);
    heap_count(malloc_usable_size(block));
    return block;
}

void *heap_alloc(size_t bytes) { return counted(malloc(MAX(bytes, 1)), bytes); }

void *heap_zeroed(size_t count, size_t each) {
    return counted(calloc(MAX(count, 1), each), count * each);
}

void *heap_resize(void *block, size_t bytes) {
    allocated -= malloc_usable_size(block);
    return counted(realloc(block, MAX(bytes, 1)), bytes);
}

void heap_free(void *block) {
    if (!block) return;
    allocated -= malloc_usable_size(block);
    free(block);
}

uint64_t heap_peak(void) { return peak; }

void *heap_reserve(void *items, size_t *capacity, size_t needed, size_t each) {
    if (needed <= *capacity) return items;
    *capacity = MAX(MAX(needed, 16), 2 * *capacity);
    return heap_resize(items, *capacity * each);
}
