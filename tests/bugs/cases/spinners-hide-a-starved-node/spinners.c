// spinners GATE: four threads compute for WORK rounds, and then spin until all have done so.
// It prints each step on standard error, and "right" on standard output once GATE exists.
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <unistd.h>
#include <x86intrin.h>

enum { THREADS = 4 };
static struct { _Alignas(4096) atomic_long arrivals, last_step; } shared;
static char *gate;

static void *work(void *is_first) {
    unsigned long x = 1;
    for (long step = 1; !shared.last_step || step <= shared.last_step; step++) {
        for (int i = 0; i < WORK; i++) x = (x ^ x >> 31) * 0x9e3779b97f4a7c15 + 1;
        if (is_first) fprintf(stderr, "step %ld\n", step);
        if (is_first && !access(gate, F_OK)) shared.last_step = step;
        shared.arrivals++;
        while (shared.arrivals < step * THREADS) _mm_pause();
    }
    return (void *)x;
}

int main(int argc, char **argv) {
    pthread_t threads[THREADS];
    gate = argv[1];
    for (long i = 0; i < THREADS; i++) pthread_create(&threads[i], NULL, work, (void *)(long)!i);
    for (long i = 0; i < THREADS; i++) pthread_join(threads[i], NULL);
    puts(shared.arrivals == shared.last_step * THREADS ? "right" : "WRONG");
}
