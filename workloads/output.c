/* Workers append their results to a file, as most aligners and correctors do.
 *
 *   output rounds THREADS ROUNDS WORK_MS FILE     under one mutex; timed until all have been joined
 *   output steady THREADS SECONDS WORK_MS FILE    the same, timed from the third second, with no joins
 *   output own THREADS ROUNDS WORK_MS FILE        each to a file of its own, FILE.0 and so on
 *
 * Each round computes for about WORK_MS. With a sleep in its place, no thread would wait for a core.
 * The files are read back and checked. */
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { WORDS = 2048, STEPS_PER_US = 1000, WARM_UP_SECONDS = 2 };

struct output {
    _Alignas(4096) pthread_mutex_t lock;
    FILE *file;
    uint64_t blocks, early;
    double began;
};

static long threads, length, work_us;
static int is_steady, files;
static struct output *outputs;
static pthread_barrier_t ready;

static void check(int holds, const char *what) {
    if (!holds) printf("WRONG: %s\n", what), exit(1);
}

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec * 1e-9;
}

/* Checks every block, prints the rate, and ends the process. */
static void finish(double rate) {
    uint64_t block[WORDS], *next = calloc(threads, 8), least = -1, most = 0;
    for (struct output *out = outputs; out < outputs + files; out++) {
        rewind(out->file);
        for (uint64_t n = 0; n < out->blocks; n++) {
            check(fread(block, 8, WORDS, out->file) == WORDS && block[0] == n, "a block is missing or out of order");
            uint64_t id = block[1] >> 32;
            check(id < (uint64_t)threads && (uint32_t)block[1] == next[id]++, "a thread's blocks are out of order");
            for (int i = 2; i < WORDS; i++) check(block[i] == block[1] + i - 1, "a block is damaged");
        }
    }
    for (long i = 0; i < threads; i++) least = next[i] < least ? next[i] : least, most = next[i] > most ? next[i] : most;
    check(is_steady || (least == (uint64_t)length && most == least), "a round was lost");
    printf("ok %.0f writes/s, %lu to %lu a thread\n", rate, least, most);
    fflush(stdout), _exit(0);
}

/* Whoever has the mutex when the time is up finishes. */
static void keep_time(struct output *out) {
    if (!out->blocks) out->began = now();
    double took = now() - out->began;
    if (took >= length) finish((out->blocks - out->early) / (took - WARM_UP_SECONDS));
    out->early += took < WARM_UP_SECONDS;
}

static void *work(void *argument) {
    uint64_t id = (uintptr_t)argument, *block = malloc(WORDS * 8);
    struct output *out = outputs + id % files;
    unsigned seed = id;
    pthread_barrier_wait(&ready);
    for (long round = 0; is_steady || round < length; round++) {
        for (uint64_t x = id, steps = (work_us / 2 + rand_r(&seed) % work_us) * STEPS_PER_US; steps--;) {
            x = x * 6364136223846793005u + 1;
            __asm__ volatile("" : "+r"(x));
        }
        for (int i = 1; i < WORDS; i++) block[i] = (id << 32 | round) + i - 1;
        pthread_mutex_lock(&out->lock);
        if (is_steady) keep_time(out);
        block[0] = out->blocks++;
        check(fwrite(block, 8, WORDS, out->file) == WORDS, "a write failed");
        pthread_mutex_unlock(&out->lock);
    }
    return NULL;
}

int main(int count, char **words) {
    const char *mode = count == 6 ? words[1] : "";
    int is_own = !strcmp(mode, "own");
    is_steady = !strcmp(mode, "steady");
    if (!is_own && !is_steady && strcmp(mode, "rounds"))
        return fputs("usage: output rounds|steady|own THREADS ROUNDS|SECONDS WORK_MS FILE\n", stderr), 2;
    threads = atol(words[2]), length = atol(words[3]), work_us = atol(words[4]) * 1000;
    files = is_own ? threads : 1;
    outputs = aligned_alloc(4096, files * sizeof *outputs);
    for (int i = 0; i < files; i++) {
        char name[4096];
        snprintf(name, sizeof name, is_own ? "%s.%d" : "%s", words[5], i);
        outputs[i] = (struct output){.lock = PTHREAD_MUTEX_INITIALIZER, .file = fopen(name, "w+")};
        check(outputs[i].file != NULL, "cannot make a file");
    }
    pthread_t *all = calloc(threads, sizeof *all);
    pthread_barrier_init(&ready, NULL, threads + 1);
    for (long i = 0; i < threads; i++) check(!pthread_create(all + i, NULL, work, (void *)i), "no thread");
    pthread_barrier_wait(&ready);
    double began = now();
    for (long i = 0; i < threads; i++) pthread_join(all[i], NULL);
    finish(threads * length / (now() - began));
}
