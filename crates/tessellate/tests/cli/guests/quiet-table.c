/* Fills a table and waits. Each line of input adds memory. When input ends it rewrites parts of the
 * table, and a team then checks all of it, rewrites it, and checks it again. */
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { THREADS = 6, WORDS = 8 << 20, LEAP = 9973, MORE_BYTES = 168 << 20 };

static volatile uint64_t *table;
static char *volatile more;
static pthread_barrier_t barrier;

static uint64_t first(uint64_t i) { return (i + 1) * 0x9e3779b97f4a7c15; }

static void check(uint64_t added) {
    for (uint64_t i = 0; i < WORDS; i++)
        if (table[i] != first(i) + (i % LEAP == 0) + added) abort();
    pthread_barrier_wait(&barrier);
}

static void *work(void *nth) {
    uint64_t share = (uintptr_t)nth;
    check(0);
    for (uint64_t i = WORDS * share / THREADS; i < WORDS * (share + 1) / THREADS; i++) table[i] += 7;
    pthread_barrier_wait(&barrier);
    check(7);
    return NULL;
}

int main(void) {
    if (!(table = malloc(WORDS * sizeof *table))) return 1;
    for (uint64_t i = 0; i < WORDS; i++) table[i] = first(i);
    puts("ready");
    fflush(stdout);
    while (getchar() != EOF) {
        if (!(more = malloc(MORE_BYTES))) return 1;
        memset(more, 1, MORE_BYTES);
    }
    for (uint64_t i = 0; i < WORDS; i += LEAP) table[i]++;

    pthread_t ids[THREADS];
    pthread_barrier_init(&barrier, NULL, THREADS);
    for (uintptr_t i = 0; i < THREADS; i++)
        if (pthread_create(&ids[i], NULL, work, (void *)i)) return 1;
    for (int i = 0; i < THREADS; i++) pthread_join(ids[i], NULL);
    puts("agreed");
    return 0;
}
