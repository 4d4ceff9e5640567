/* Fatal errors, and allocation that is counted and never returns NULL. */
#pragma once

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <sys/param.h>

_Noreturn void die(const char *format, ...) __attribute__((format(printf, 1, 2)));

void *heap_alloc(size_t bytes);
void *heap_zeroed(size_t count, size_t each);
void *heap_resize(void *block, size_t bytes);
void heap_free(void *block);

/* Counts so many bytes more, or fewer, that the caller has had from malloc itself. */
void heap_count(int64_t bytes);

/* The most bytes that were allocated at one time. */
uint64_t heap_peak(void);

/* Returns `items`, moved if need be so that it has room for `needed` of them. */
void *heap_reserve(void *items, size_t *capacity, size_t needed, size_t each);
