// What the programs in this folder share.
#pragma once
#define _GNU_SOURCE
#include <errno.h>
#include <error.h>
#include <limits.h>
#include <linux/futex.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { PAGE = 4096, PAGE_WORDS = PAGE / 8 };

// Further from other memory than a short read-ahead reaches.
static inline void *map_apart(size_t bytes) {
    int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;
    char *start = mmap(0, bytes + (1 << 20), PROT_READ | PROT_WRITE, flags, -1, 0);
    if (start == MAP_FAILED) error(2, errno, "mmap");
    return start;
}

static inline double now_us(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

// Different numbers give unrelated results, and only zero gives zero.
static inline uint64_t mix(uint64_t number) {
    number = (number ^ number >> 31) * 0x9e3779b97f4a7c15;
    number = (number ^ number >> 29) * 0xd1342543de82ef95;
    return number ^ number >> 32;
}

static inline int by_value(const void *a, const void *b) {
    return (*(const double *)a > *(const double *)b) - (*(const double *)a < *(const double *)b);
}

// Prints "NAME_p50 X NAME_p99 Y".
static inline void print_spread(const char *name, double *values, size_t count) {
    if (count == 0) error(2, 0, "nothing was timed");
    qsort(values, count, sizeof *values, by_value);
    printf("%s_p50 %.1f %s_p99 %.1f\n", name, values[count / 2], name, values[count * 99 / 100]);
}

static inline void publish(atomic_uint *word, unsigned value) {
    *word = value;
    syscall(SYS_futex, word, FUTEX_WAKE_PRIVATE, INT_MAX, 0, 0, 0);
}

static inline void await(atomic_uint *word, unsigned value) {
    for (unsigned seen; (seen = *word) < value;)
        syscall(SYS_futex, word, FUTEX_WAIT_PRIVATE, seen, 0, 0, 0);
}

static inline pthread_t start(void *(*work)(void *), uintptr_t argument) {
    pthread_t thread;
    if ((errno = pthread_create(&thread, 0, work, (void *)argument))) error(2, errno, "a thread");
    return thread;
}
