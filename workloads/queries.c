/* Threads build an index, and then all look up all of it, until they are told to stop. It is then freed.
 *
 *   queries THREADS MEBIBYTES STOP_FILE
 *
 * Every answer is checked. Says "ready" on standard error once the index is built, and at the end how long
 * the threads took to end and the index to free. */
#include <unistd.h>

#include "parallel.h"

enum { STEPS_PER_QUERY = 2000 };

static struct {
    _Alignas(4096) uint64_t threads, words, *index;
    const char *stop_file;
} job;
static struct {
    _Alignas(4096) volatile int is_over;
} control;

static void *build(void *number) {
    uint64_t me = (uintptr_t)number, end = job.words * (me + 1) / job.threads;
    for (uint64_t i = job.words * me / job.threads; i < end; i++) job.index[i] = mix(i);
    return NULL;
}

static void *query(void *number) {
    for (uint64_t key = (uintptr_t)number; !control.is_over;) {
        for (int step = 0; step < STEPS_PER_QUERY; step++) key = mix(key);
        require(job.index[key % job.words] == mix(key % job.words), "queries: a word is wrong");
    }
    return NULL;
}

static void *await_stop(void *time) {
    while (access(job.stop_file, F_OK)) usleep(100000);
    *(double *)time = seconds_on(CLOCK_MONOTONIC), control.is_over = 1;
    return NULL;
}

int main(int argc, char **argv) {
    require(argc == 4 && atoi(argv[1]) > 0 && atoi(argv[2]) > 0, "usage: queries THREADS MEBIBYTES STOP_FILE");
    job.threads = atoi(argv[1]), job.words = (uint64_t)atoi(argv[2]) << 17, job.stop_file = argv[3];
    job.index = zeroed(job.words, 8);
    in_parallel(job.threads, build);
    fputs("ready\n", stderr);

    pthread_t watcher;
    double stopped;
    require(!pthread_create(&watcher, NULL, await_stop, &stopped), "cannot start a thread");
    in_parallel(job.threads, query);
    pthread_join(watcher, NULL);
    double joined = seconds_on(CLOCK_MONOTONIC);
    free(job.index);
    fprintf(stderr, "joining %.2f freeing %.2f\n", joined - stopped, seconds_on(CLOCK_MONOTONIC) - joined);
    puts("all right");
}
