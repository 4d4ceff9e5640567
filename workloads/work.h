/* Computing that takes a known time, for the micro-benchmarks. */
#include <stdint.h>
#include <time.h>

static double seconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + now.tv_nsec / 1e9;
}

static inline uint64_t step(uint64_t value) { return value * 6364136223846793005 + 1442695040888963407; }

/* The best of many short tries, so that a fault or a busy host does not shrink the work. */
static int steps_in(int microseconds) {
    enum { TRIES = 200, STEPS = 100000 };
    volatile uint64_t sink = 1;
    double best = 1;
    for (int try = 0; try < TRIES; try++) {
        double began = seconds();
        uint64_t value = sink;
        for (int i = 0; i < STEPS; i++) value = step(value);
        sink = value;
        double took = seconds() - began;
        if (took < best) best = took;
    }
    return microseconds / 1e6 / best * STEPS;
}
