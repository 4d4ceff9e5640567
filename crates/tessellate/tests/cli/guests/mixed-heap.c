// Threads keep counters side by side, and each changes its share of a table while they all read it. For each line of
// input they do one more round, and then check every word that is theirs.
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>

enum { THREADS = 8, PAGES = 6144, WORDS = 512, SHARED_PAGES = 16, PASSES = 4, PERIOD = 8 };
static _Alignas(4096) volatile uint64_t table[PAGES][WORDS], counters[SHARED_PAGES][WORDS];
static pthread_barrier_t barrier;
static int is_over;

static int owner(int page) { return page / 64 % THREADS; }
static int changed_word(int page) { return page * 97 % WORDS; }

// An eighth of the table's extents change in each round.
static int phase(int page) { return page / 64 / THREADS % PERIOD; }

static uint64_t value(int page, int word, int rounds) {
    uint64_t added = word == changed_word(page) ? (rounds + PERIOD - 1 - phase(page)) / PERIOD : 0;
    return (page * WORDS + word + 1) * 0x9e3779b97f4a7c15 + added;
}

static void check(int holds) {
    if (!holds) puts("wrong"), exit(1);
}

static void *work(void *argument) {
    int me = (intptr_t)argument;
    for (int page = 0; page < PAGES; page++)
        for (int word = 0; owner(page) == me && word < WORDS; word++) table[page][word] = value(page, word, 0);
    for (int round = 0;; round++) {
        pthread_barrier_wait(&barrier);
        for (int page = 0; page < PAGES; page++) {
            for (int word = 0; owner(page) == me && word < WORDS; word++) check(table[page][word] == value(page, word, round));
            if (page / 64 % 5 == me % 5 && page % 4 == 0) check(table[page][changed_word(page)] == value(page, changed_word(page), round));
        }
        for (int page = 0; page < SHARED_PAGES; page++)
            for (int other = 0; other < THREADS; other++) check(counters[page][other * 8] == (uint64_t)round * PASSES);
        pthread_barrier_wait(&barrier);
        if (me == 0) {
            round ? printf("%d\n", round) : puts("ready");
            fflush(stdout);
            is_over = getchar() == EOF;
        }
        pthread_barrier_wait(&barrier);
        if (is_over) return NULL;
        for (int page = 0; page < PAGES; page++)
            if (owner(page) == me && phase(page) == round % PERIOD) table[page][changed_word(page)]++;
        for (int pass = 0; pass < PASSES * SHARED_PAGES; pass++) counters[pass % SHARED_PAGES][me * 8]++;
    }
}

int main(void) {
    pthread_t threads[THREADS];
    pthread_barrier_init(&barrier, NULL, THREADS);
    for (intptr_t i = 1; i < THREADS; i++) pthread_create(&threads[i], NULL, work, (void *)i);
    work(NULL);
    for (int i = 1; i < THREADS; i++) pthread_join(threads[i], NULL);
    puts("agreed");
}
