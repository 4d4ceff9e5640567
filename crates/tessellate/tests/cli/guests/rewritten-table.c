/* In each round, one thread writes all of a table, and then every thread reads it at random and
 * checks what it finds. Meanwhile they count in some of its pages, and no count may be lost. */
#include <assert.h>
#include <pthread.h>
#include <stdint.h>
#include <sys/mman.h>

enum { THREADS = 8, ROUNDS = 3, WORDS = 12 << 20, LOOKUPS = 400000, COUNTERS = 4, COUNTS = 100 };

static uint64_t *table;
static pthread_barrier_t step;

static uint64_t mix(uint64_t z) {
    z = (z + 1) * 0x9e3779b97f4a7c15;
    z = (z ^ z >> 30) * 0xbf58476d1ce4e5b9;
    return z ^ z >> 31;
}

/* The even words are entries, and a few odd ones are counters. */
static uint64_t *counter(uint64_t number) { return &table[number % COUNTERS * WORDS / COUNTERS + 1]; }

static void *work(void *argument) {
    uint64_t me = (uintptr_t)argument, drawn = me << 40;
    for (uint64_t round = 0; round < ROUNDS; round++) {
        for (uint64_t word = 0; me == round && word < WORDS; word += 2) table[word] = mix(word) + round;
        pthread_barrier_wait(&step);
        for (int n = 0; n < LOOKUPS; n++) {
            uint64_t word = mix(drawn++) % (WORDS / 2) * 2;
            assert(table[word] == mix(word) + round);
            if (n % (LOOKUPS / COUNTS) == 0) __atomic_fetch_add(counter(word / 2), 1, __ATOMIC_RELAXED);
        }
        pthread_barrier_wait(&step);
    }
    return NULL;
}

int main(void) {
    table = mmap(NULL, WORDS * 8, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    assert(table != MAP_FAILED);
    pthread_t ids[THREADS];
    pthread_barrier_init(&step, NULL, THREADS);
    for (uintptr_t i = 0; i < THREADS; i++) assert(!pthread_create(&ids[i], NULL, work, (void *)i));
    uint64_t total = 0;
    for (int i = 0; i < THREADS; i++) pthread_join(ids[i], NULL);
    for (int i = 0; i < COUNTERS; i++) total += *counter(i);
    assert(total == THREADS * ROUNDS * COUNTS);
}
