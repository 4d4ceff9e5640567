/* Usage: litmus THREADS TRIALS SEED. Prints "TEST LAYOUT X Y REGISTER..." for each trial, and
 * judges nothing.
 *
 * The main thread is thread 0, and no thread ends before the last trial. Trials run in rounds, so
 * that barriers are paid for once in many trials: put the pages where they should start, race, then
 * collect. */
#include <err.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>

#include "litmus.h"

#define ALONE __attribute__((aligned(PAGE)))

/* What one thread saw in a round. Whatever it did not read stays 0. */
struct record {
    uint64_t learnt_ns;
    struct {
        uint64_t duration_ns, memory[VARIABLES], registers[MAX_REGISTERS];
    } trials[ROUND];
} ALONE;

struct round {
    int count;
    struct trial trials[ROUND];
};

static struct { struct setting setting; } ALONE fixed;
static struct {
    pthread_barrier_t barrier;
    struct pace pace;
    uint64_t announced_ns;
} ALONE shared = {.pace = {.scale_ns = 1000, .lead_ns = 1000000}};
static struct record records[MAX_THREADS];

static void meet(void) { pthread_barrier_wait(&shared.barrier); }

static char *page_of(uint64_t *variable) {
    return (char *)((uintptr_t)variable & -(uintptr_t)PAGE);
}

static void take_pages(const struct trial *trial, int self) {
    for (int v = 0; v < VARIABLES; v++) {
        if (trial->owner[v] != self)
            continue;
        if (trial->base != 0)
            *(volatile uint64_t *)trial->variables[v] = trial->base;
        else if (madvise(page_of(trial->variables[v]), PAGE, MADV_DONTNEED) != 0)
            err(1, "madvise");
    }
}

static void share_pages(const struct trial *trial, int self) {
    for (int v = 0; v < VARIABLES; v++)
        if (trial->sharers[v] >> self & 1)
            (void)*(volatile uint64_t *)trial->variables[v];
}

static void disturb(const struct trial *trial) {
    volatile char *unused = page_of(trial->variables[trial->bystander_variable]) + PAGE / 2;
    if (trial->bystander_writes)
        *unused = 1;
    else
        (void)*unused;
}

static void race(const struct round *round, int self, uint64_t start_ns, struct record *record) {
    for (int t = 0; t < round->count; start_ns += round->trials[t++].length_ns) {
        const struct trial *trial = &round->trials[t];
        const struct test *test = &tests[trial->test];
        if (trial->bystander == self) {
            wait_until(start_ns + trial->skew_ns[MAX_ROLES]);
            disturb(trial);
        }
        for (int role = 0; role < test->roles; role++) {
            if (trial->player[role] != self)
                continue;
            wait_until(start_ns + trial->skew_ns[role]);
            uint64_t began_ns = now_ns();
            test->role[role](trial, trial->gaps[role], record->trials[t].registers);
            record->trials[t].duration_ns = now_ns() - began_ns;
        }
    }
}

static void collect(const struct round *round, int self, struct record *record) {
    for (int t = 0; t < round->count; t++) {
        const struct trial *trial = &round->trials[t];
        for (int v = 0; v < VARIABLES && trial->collector == self; v++)
            record->trials[t].memory[v] = *(volatile uint64_t *)trial->variables[v] - trial->base;
    }
}

static void print_trial(const struct trial *trial, int t) {
    const struct test *test = &tests[trial->test];
    printf("%d %d", trial->test, trial->layout);
    for (int v = 0; v < VARIABLES; v++)
        printf(" %ld", (long)records[trial->collector].trials[t].memory[v]);
    for (int r = 0; r < test->registers; r++) {
        uint64_t value = 0;
        for (int role = 0; role < test->roles; role++)
            value |= records[trial->player[role]].trials[t].registers[r];
        printf(" %ld", (long)value);
    }
    putchar('\n');
}

static uint64_t larger(uint64_t a, uint64_t b) { return a > b ? a : b; }

static void conclude(const struct round *round) {
    uint64_t durations_ns[ROUND], learnt_ns = 0;
    int timed = 0;
    for (int t = 0; t < round->count; t++) {
        print_trial(&round->trials[t], t);
        if (round->trials[t].has_gaps)
            continue; /* gaps grow with the pace, so they must not feed it */
        durations_ns[timed] = 0;
        for (int thread = 0; thread < fixed.setting.threads; thread++)
            durations_ns[timed] =
                larger(durations_ns[timed], records[thread].trials[t].duration_ns);
        timed++;
    }
    for (int thread = 0; thread < fixed.setting.threads; thread++)
        learnt_ns = larger(learnt_ns, records[thread].learnt_ns);
    adapt_pace(&shared.pace, durations_ns, timed, learnt_ns - shared.announced_ns);
}

static void play_round(const struct round *round, int self) {
    struct record record = {0};
    for (int t = 0; t < round->count; t++)
        take_pages(&round->trials[t], self);
    meet();
    for (int t = 0; t < round->count; t++)
        share_pages(&round->trials[t], self);
    meet();
    if (self == 0)
        shared.announced_ns = now_ns();
    meet();
    uint64_t start_ns = shared.announced_ns + shared.pace.lead_ns;
    record.learnt_ns = now_ns();
    race(round, self, start_ns, &record);
    meet();
    collect(round, self, &record);
    records[self] = record;
    meet();
    if (self == 0)
        conclude(round);
    meet();
}

static void *play(void *self) {
    const struct setting *setting = &fixed.setting;
    struct round round;
    for (uint64_t number = 0; number < setting->trials;) {
        uint64_t scale_ns = shared.pace.scale_ns;
        for (round.count = 0; round.count < ROUND && number < setting->trials; round.count++)
            round.trials[round.count] = plan_trial(setting, number++, scale_ns);
        play_round(&round, (intptr_t)self);
    }
    return NULL;
}

static char *map_extents(size_t count) {
    size_t length = (count + 1) * EXTENT;
    char *start = mmap(NULL, length, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (start == MAP_FAILED)
        err(1, "mmap");
    return start + -(uintptr_t)start % EXTENT;
}

int main(int argc, char **argv) {
    int threads = argc == 4 ? atoi(argv[1]) : 0;
    if (threads < 2 || threads > MAX_THREADS)
        errx(2, "usage: litmus THREADS TRIALS SEED");
    fixed.setting = (struct setting){
        .threads = threads,
        .trials = strtoull(argv[2], NULL, 10),
        .seed = strtoull(argv[3], NULL, 10),
        .arena = map_extents(ROUND * VARIABLES),
    };
    pthread_barrier_init(&shared.barrier, NULL, threads);
    pthread_t others[MAX_THREADS];
    for (intptr_t thread = 1; thread < threads; thread++)
        if (pthread_create(&others[thread], NULL, play, (void *)thread) != 0)
            errx(1, "cannot start a thread");
    play(0);
    for (int thread = 1; thread < threads; thread++)
        pthread_join(others[thread], NULL);
    return fflush(stdout) != 0 || ferror(stdout);
}
