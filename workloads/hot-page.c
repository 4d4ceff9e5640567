/* Two ways in which threads fight over one page.
 *
 *   hot-page mutex THREADS SECONDS      one mutex, with the data that it guards beside it
 *   hot-page counters THREADS SECONDS   a counter for each thread, bumped once per 20 us of work
 *
 * Prints the rate and the longest that any thread waited, and fails if an update was lost. */
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { MOST_THREADS = 256, STEPS_IN_20_US = 12000 };

static struct {
    pthread_mutex_t lock;
    uint64_t total;
    volatile uint64_t counters[MOST_THREADS];
} hot __attribute__((aligned(4096))) = {.lock = PTHREAD_MUTEX_INITIALIZER};

static struct {
    volatile int stop;
    pthread_barrier_t start;
} control __attribute__((aligned(4096)));

struct result {
    uint64_t index, operations, sink;
    double longest_wait;
};

static double seconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + now.tv_nsec / 1e9;
}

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

static void *count(void *argument) {
    struct result result = *(struct result *)argument;
    pthread_barrier_wait(&control.start);
    for (; !control.stop; result.operations++) {
        for (int i = 0; i < STEPS_IN_20_US; i++)
            result.sink = result.sink * 6364136223846793005 + 1442695040888963407;
        hot.counters[result.index]++;
    }
    *(struct result *)argument = result;
    return NULL;
}

int main(int argc, char **argv) {
    int threads = argc == 4 ? atoi(argv[2]) : 0;
    if (threads < 1 || threads > MOST_THREADS) {
        fputs("usage: hot-page mutex|counters THREADS SECONDS\n", stderr);
        return 2;
    }
    int is_mutex = strcmp(argv[1], "mutex") == 0;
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

    uint64_t operations = 0, fewest = UINT64_MAX, counted = 0;
    double longest_wait = 0;
    for (int i = 0; i < threads; i++) {
        pthread_join(ids[i], NULL);
        operations += results[i].operations;
        if (results[i].operations < fewest) fewest = results[i].operations;
        if (results[i].longest_wait > longest_wait) longest_wait = results[i].longest_wait;
    }
    for (int i = 0; i < threads; i++) counted += hot.counters[i];
    printf("%.0f operations/s, slowest thread %.0f%% of the mean", operations / (seconds() - began),
           100.0 * fewest * threads / operations);
    if (is_mutex) printf(", longest wait %.3f s", longest_wait);
    putchar('\n');
    if (counted + hot.total == operations) return 0;
    fputs("hot-page: updates were lost\n", stderr);
    return 1;
}
