/* Threads fight over the first page of an array, so that it is split. When input ends, one goes through the
 * rest with stores that straddle every page boundary, as a vector loop does in a block from malloc. */
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>

enum { THREADS = 4, PAGE = 4096, PAGES = 1000 };

typedef uint64_t __attribute__((aligned(1))) unaligned;

static _Alignas(PAGE) volatile char array[PAGES * PAGE];
static _Alignas(PAGE) volatile int is_over;

static void *fight(void *nth) {
    while (!is_over) array[64 * (uintptr_t)nth]++;
    return NULL;
}

int main(void) {
    pthread_t ids[THREADS];
    for (uintptr_t i = 0; i < THREADS; i++)
        if (pthread_create(&ids[i], NULL, fight, (void *)i)) return 1;
    puts("ready");
    fflush(stdout);
    while (getchar() != EOF) {}
    for (int at = PAGE - 4; at + 8 < PAGES * PAGE; at += 8) *(volatile unaligned *)(array + at) = at;
    is_over = 1;
    for (int i = 0; i < THREADS; i++) pthread_join(ids[i], NULL);
    for (int at = PAGE - 4; at + 8 < PAGES * PAGE; at += 8)
        if (*(volatile unaligned *)(array + at) != (uint64_t)at) return 1;
    return 0;
}
