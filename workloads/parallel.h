/* What the dial, the bins and the table share. */
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

static inline uint64_t mix(uint64_t z) {
    z = (z + 1) * 0x9e3779b97f4a7c15;
    z = (z ^ z >> 30) * 0xbf58476d1ce4e5b9;
    z = (z ^ z >> 27) * 0x94d049bb133111eb;
    return z ^ z >> 31;
}

static void require(int holds, const char *complaint) {
    if (holds) return;
    fprintf(stderr, "%s\n", complaint);
    exit(1);
}

static void *zeroed(size_t count, size_t size) {
    void *block = calloc(count, size);
    require(block != NULL, "out of memory");
    return block;
}

static double seconds_on(clockid_t clock) {
    struct timespec now;
    clock_gettime(clock, &now);
    return now.tv_sec + now.tv_nsec / 1e9;
}

/* Each thread is passed its number. Returns the seconds until the last had ended. */
static double in_parallel(uint64_t threads, void *(*work)(void *)) {
    double began = seconds_on(CLOCK_MONOTONIC);
    pthread_t *ids = zeroed(threads, sizeof *ids);
    for (uintptr_t i = 0; i < threads; i++)
        require(!pthread_create(&ids[i], NULL, work, (void *)i), "cannot start a thread");
    for (uint64_t i = 0; i < threads; i++) pthread_join(ids[i], NULL);
    free(ids);
    return seconds_on(CLOCK_MONOTONIC) - began;
}
