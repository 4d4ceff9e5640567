/* A thread's life. Each round has its own mix of operations and its own few hot sites, because a
 * fixed mix keeps memory in the same few states. Between rounds all threads stop, and every value
 * there is known exactly. */
#include "memtest.h"

#include <stdio.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { OPERATIONS_PER_ROUND = 100 };

static const struct {
    const char *name;
    void (*run)(struct thread *, const struct site *);
    int weight;
} operations[OPERATIONS] = {
    [READ_CELL] = {"reading a cell", read_cell, 12},
    [WRITE_CELL] = {"writing a cell", write_cell, 8},
    [COUNT_UP] = {"changing a counter", count_up, 6},
    [PASS_BATON] = {"passing a baton", pass_baton, 2},
    [CHANGE_PLOT] = {"changing a plot", change_plot, 3},
    [SWEEP] = {"sweeping pages", sweep, 1},
};

struct round {
    int first_site, site_count;
    int weights[OPERATIONS], total_weight;
};

static struct {
    pthread_barrier_t barrier;
    double start_s;
    uint64_t rounds;
    bool over;
} ALONE shared;

static double now_s(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + now.tv_nsec * 1e-9;
}

void prepare_rounds(void) {
    pthread_barrier_init(&shared.barrier, NULL, options.threads);
    shared.start_s = now_s();
}

static void begin_step(struct thread *self, const char *doing) {
    STORE(self->doing, doing);
    STORE(self->steps, self->steps + 1);
}

static void meet(struct thread *self) {
    begin_step(self, "waiting for the others");
    STORE(self->waiting, true);
    pthread_barrier_wait(&shared.barrier);
    STORE(self->waiting, false);
}

/* Every thread draws the same round. */
static struct round draw_round(uint64_t number) {
    uint64_t random = mix(mix(options.seed, 1), number);
    struct round round = {.first_site = below(&random, SITES)};
    round.site_count = 1 << below(&random, 4);
    for (int operation = 0; operation < OPERATIONS; operation++) {
        round.weights[operation] = operations[operation].weight << 2 * below(&random, 3);
        round.total_weight += round.weights[operation];
    }
    return round;
}

static const struct site *hot_site(const struct round *round, int index) {
    return &sites[(round->first_site + index) % SITES];
}

static void operate(struct thread *self, const struct round *round) {
    int operation = 0;
    for (int ticket = below(&self->random, round->total_weight);
         ticket >= round->weights[operation]; operation++)
        ticket -= round->weights[operation];
    begin_step(self, operations[operation].name);
    while (options.sabotage == STALL && self->index == 0 && self->steps > OPERATIONS_PER_ROUND)
        pause();
    operations[operation].run(self, hot_site(round, below(&self->random, round->site_count)));
    self->operations[operation]++;
}

/* The threads share out the sites, differently each time. */
static void audit(struct thread *self, const struct round *round, uint64_t number) {
    for (int index = (self->index + number) % options.threads; index < round->site_count;
         index += options.threads) {
        begin_step(self, "auditing");
        audit_spans(self, hot_site(round, index));
        audit_counters(hot_site(round, index));
    }
}

static void count_round(void) {
    shared.rounds++;
    shared.over = (options.operations &&
                   shared.rounds * OPERATIONS_PER_ROUND * options.threads >= options.operations) ||
                  (options.seconds && now_s() - shared.start_s >= options.seconds);
}

void *run_thread(void *thread) {
    struct thread *self = current = thread;
    /* Holes are safe to make only once every thread has its stack. */
    meet(self);
    if (self->index == 0)
        open_plots();
    meet(self);
    for (uint64_t number = 0; !shared.over; number++) {
        struct round round = draw_round(number);
        memset(self->counted, 0, sizeof self->counted);
        memset(self->last_count, 0, sizeof self->last_count);
        for (int done = 0; done < OPERATIONS_PER_ROUND; done++)
            operate(self, &round);
        meet(self);
        audit(self, &round, number);
        if (self->index == 0)
            count_round();
        meet(self);
    }
    for (int site = self->index; site < SITES; site += options.threads) {
        begin_step(self, "auditing at the end");
        audit_spans(self, &sites[site]);
    }
    STORE(self->finished, true);
    return NULL;
}

void print_totals(void) {
    uint64_t counts[OPERATIONS] = {0}, total = 0, overlapped = 0, unchecked = 0, faults = 0;
    for (const struct thread *thread = threads; thread < threads + options.threads; thread++) {
        for (int operation = 0; operation < OPERATIONS; operation++)
            counts[operation] += thread->operations[operation];
        overlapped += thread->overlapped_reads;
        unchecked += thread->unchecked_reads;
        faults += thread->expected_faults;
    }
    for (int operation = 0; operation < OPERATIONS; operation++) {
        printf("%12lu  %s\n", counts[operation], operations[operation].name);
        total += counts[operation];
    }
    printf("%12lu  reads that overlapped a write (%lu overlapped too many to check)\n", overlapped,
           unchecked);
    printf("%12lu  faults on protected or unmapped pages, all expected\n", faults);
    printf("ok: seed %lu, %d threads, %lu operations in %lu rounds and %.1f s\n", options.seed,
           options.threads, total, shared.rounds, now_s() - shared.start_s);
}
