// stir GATE MIB: eight threads keep rewriting their pages, and check each against what they last stored.
// It prints each step on standard error, and "right" on standard output once GATE exists.
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#include <x86intrin.h>

enum { THREADS = 8, WORDS = 512 };
static char *gate;
static long pages;

static uint64_t mix(uint64_t x) { x = (x ^ x >> 31) * 0x9e3779b97f4a7c15 + 1; return x ^ x >> 29; }
static uint64_t fill(uint64_t *page) {
    uint64_t seed = __rdtsc();
    for (int i = 0; i < WORDS; i++) page[i] = mix(seed + i);
    return seed;
}
static void check(uint64_t *page, uint64_t seed) {
    for (int i = 0; i < WORDS; i++) if (page[i] != mix(seed + i)) puts("WRONG"), exit(1);
}

static void *work(void *is_first) {
    uint64_t *heap = malloc(pages * WORDS * 8), *seeds = malloc(pages * 8);
    for (long p = 0; p < pages; p++) seeds[p] = fill(heap + p * WORDS);
    for (long step = 0; access(gate, F_OK); step++) {
        long p = step % pages;
        check(heap + p * WORDS, seeds[p]), seeds[p] = fill(heap + p * WORDS);
        if (is_first) fprintf(stderr, "step %ld\n", step);
        usleep(50000);
    }
    for (long p = 0; p < pages; p++) check(heap + p * WORDS, seeds[p]);
    return NULL;
}

int main(int argc, char **argv) {
    pthread_t threads[THREADS];
    gate = argv[1], pages = atol(argv[2]) * 256 / THREADS;
    for (long i = 0; i < THREADS; i++) pthread_create(&threads[i], NULL, work, (void *)(long)!i);
    for (long i = 0; i < THREADS; i++) pthread_join(threads[i], NULL);
    puts("right");
}
