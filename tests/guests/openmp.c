// GCC's OpenMP runtime, whose threads spin for a while before they sleep.
// flags: -fopenmp
#include "guest.h"
#include <omp.h>

#define CELLS 8192
#define STEPS 20

static void loops_reduce(void) {
    long sum = 0;
#pragma omp parallel for schedule(dynamic, 500) reduction(+ : sum)
    for (long i = 1; i <= 100000; i++) sum += i * i;
    CHECK_EQ(sum, 100000L * 100001 * 200001 / 6);
}

static void critical_and_atomic_exclude(void) {
    long guarded = 0, atomic = 0;
#pragma omp parallel
    REPEAT(100) {
        CHECK_EQ(omp_get_num_threads(), THREADS);
#pragma omp critical
        guarded++;
#pragma omp atomic
        atomic++;
    }
    CHECK(guarded == 100 * THREADS && atomic == 100 * THREADS);
}

static void diffuse(unsigned cells[2][CELLS], bool in_parallel) {
    for (int i = 0; i < CELLS; i++) cells[0][i] = i * i;
#pragma omp parallel if (in_parallel)
    for (int step = 0; step < STEPS; step++) {
        unsigned *from = cells[step % 2], *to = cells[1 - step % 2];
#pragma omp for schedule(static)
        for (int i = 1; i < CELLS - 1; i++) to[i] = from[i - 1] + 3 * from[i] + 5 * from[i + 1];
    }
}

static void a_stencil_matches_the_serial_one(void) {
    static unsigned serial[2][CELLS], parallel[2][CELLS];
    diffuse(serial, false);
    diffuse(parallel, true);
    OK(memcmp(serial, parallel, sizeof serial));
}

static long fibonacci(int n) {
    long first, second;
    if (n < 2) return n;
#pragma omp task shared(first)
    first = fibonacci(n - 1);
    second = fibonacci(n - 2);
#pragma omp taskwait
    return first + second;
}

static void tasks_are_stolen_and_awaited(void) {
#pragma omp parallel
#pragma omp single
    CHECK_EQ(fibonacci(12), 144);
}

int main(void) {
    omp_set_num_threads(THREADS);
    RUN(loops_reduce());
    RUN(critical_and_atomic_exclude());
    RUN(a_stencil_matches_the_serial_one());
    RUN(tasks_are_stolen_and_awaited());
}
