/* Ways in which threads fight over one page: hot-page PATTERN THREADS SECONDS [MICROSECONDS]
 *
 *   mutex      one mutex, with the data that it guards beside it
 *   counters   a counter for each thread, bumped after each MICROSECONDS of work (20)
 *   tickets    one atomic counter for all, bumped likewise
 *   table      read likewise, and written by the first thread once in a thousand times
 *
 * Prints the rate and the longest that any thread waited, and fails if an update was lost. */
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "work.h"

enum { MOST_THREADS = 256 };

static struct {
    pthread_mutex_t lock;
    uint64_t total;
    volatile uint64_t counters[MOST_THREADS];
} hot __attribute__((aligned(4096))) = {.lock = PTHREAD_MUTEX_INITIALIZER};

struct result {
    uint64_t index, operations, sink, last_seen, went_back;
    double longest_wait;
};

static struct {
    volatile int stop;
    int steps;
    void (*touch)(struct result *);
    pthread_barrier_t start;
} control __attribute__((aligned(4096)));

static void *take_lock(void *argument) {
    struct result result = *(struct result *)argument;
    pthread_barrier_wait(&control.start);
    for (; !control.stop; result.operations++) {
        /* Only a lock that is taken can make it wait, so the clock is seldom read. */
        if (pthread_mutex_trylock(&hot.lock)) {
            double began = seconds();
            pthread_mutex_lock(&hot.lock);
            hot.total++;
            pthread_mutex_unlock(&hot.lock);
            double waited = seconds() - began;
            if (waited > result.longest_wait) result.longest_wait = waited;
        } else {
            hot.total++;
            pthread_mutex_unlock(&hot.lock);
        }
    }
    *(struct result *)argument = result;
    return NULL;
}

static void bump_own(struct result *result) { hot.counters[result->index]++; }

static void take_ticket(struct result *result) {
    uint64_t ticket = __atomic_add_fetch(&hot.total, 1, __ATOMIC_RELAXED);
    result->went_back |= ticket <= result->last_seen;
    result->last_seen = ticket;
}

static void look_up(struct result *result) {
    if (result->index == 0 && result->operations % 1000 == 0) hot.counters[0]++;
    uint64_t version = hot.counters[0];
    result->went_back |= version < result->last_seen;
    result->last_seen = version;
}

static void *count(void *argument) {
    struct result result = *(struct result *)argument;
    pthread_barrier_wait(&control.start);
    for (; !control.stop; result.operations++) {
        for (int i = 0; i < control.steps; i++) result.sink = step(result.sink);
        control.touch(&result);
    }
    *(struct result *)argument = result;
    return NULL;
}

int main(int argc, char **argv) {
    int threads = argc == 4 || argc == 5 ? atoi(argv[2]) : 0;
    const char *pattern = threads ? argv[1] : "";
    int is_mutex = strcmp(pattern, "mutex") == 0;
    if (strcmp(pattern, "counters") == 0) control.touch = bump_own;
    if (strcmp(pattern, "tickets") == 0) control.touch = take_ticket;
    if (strcmp(pattern, "table") == 0) control.touch = look_up;
    if (threads < 1 || threads > MOST_THREADS || !(is_mutex || control.touch)) {
        fputs("usage: hot-page mutex|counters|tickets|table THREADS SECONDS [MICROSECONDS]\n", stderr);
        return 2;
    }
    control.steps = steps_in(argc == 5 ? atoi(argv[4]) : 20);
    pthread_t ids[MOST_THREADS];
    struct result results[MOST_THREADS];
    pthread_barrier_init(&control.start, NULL, threads + 1);
    for (int i = 0; i < threads; i++) {
        results[i] = (struct result){.index = i};
        if (pthread_create(&ids[i], NULL, is_mutex ? take_lock : count, &results[i])) return 1;
    }
    pthread_barrier_wait(&control.start);
    double began = seconds();
    sleep(atoi(argv[3]));
    control.stop = 1;

    uint64_t operations = 0, fewest = UINT64_MAX, counted = 0, went_back = 0;
    double longest_wait = 0;
    for (int i = 0; i < threads; i++) {
        pthread_join(ids[i], NULL);
        operations += results[i].operations;
        went_back |= results[i].went_back;
        if (results[i].operations < fewest) fewest = results[i].operations;
        if (results[i].longest_wait > longest_wait) longest_wait = results[i].longest_wait;
    }
    for (int i = 0; i < threads; i++) counted += hot.counters[i];
    printf("%.0f operations/s, slowest thread %.0f%% of the mean", operations / (seconds() - began),
           100.0 * fewest * threads / operations);
    if (is_mutex) printf(", longest wait %.3f s", longest_wait);
    putchar('\n');
    uint64_t updates = control.touch == look_up ? (results[0].operations + 999) / 1000 : operations;
    if (counted + hot.total == updates && !went_back) return 0;
    fputs("hot-page: updates were lost\n", stderr);
    return 1;
}
