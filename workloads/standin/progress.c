#include "progress.h"

#include <inttypes.h>
#include <pthread.h>
#include <stdio.h>
#include <time.h>

#define COUNTERS(X) \
    X(reads) X(bases) X(kmers) X(distinct) X(solid) X(unanchored) X(corrected) X(edits) X(cost) \
    X(contigs) X(overlaps)

static struct {
    pthread_mutex_t lock;
    struct tally total;
} shared = {.lock = PTHREAD_MUTEX_INITIALIZER};

static double run_began, phase_began;

static double seconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + now.tv_nsec / 1e9;
}

void progress_add(struct tally *part) {
    pthread_mutex_lock(&shared.lock);
#define ADD(counter) shared.total.counter += part->counter;
    COUNTERS(ADD)
    pthread_mutex_unlock(&shared.lock);
    *part = (struct tally){0};
}

void progress_start(void) { run_began = phase_began = seconds(); }

void progress_phase(const char *name) {
    pthread_mutex_lock(&shared.lock);
    struct tally total = shared.total;
    shared.total = (struct tally){0};
    pthread_mutex_unlock(&shared.lock);

    char line[512], *end = line;
    double now = seconds();
    end += sprintf(end, "%-10.10s %9.3f s", name, now - phase_began);
#define SHOW(counter) \
    if (total.counter) end += sprintf(end, "  " #counter "=%" PRIu64, total.counter);
    COUNTERS(SHOW)
    fprintf(stderr, "%s\n", line);
    phase_began = now;
}

void progress_finish(void) {
    fprintf(stderr, "%-10s %9.3f s  peak_heap_bytes=%" PRIu64 "\n", "total", seconds() - run_began,
            heap_peak());
}
