/* A parallel loop that leaves each task's results in arrays: results THREADS TASKS MICROSECONDS
 *
 * Thread t of n takes tasks t, t + n, and so on, as the loops of many aligners and assemblers do.
 * The records are packed, so some lie in two pages. Prints the rate, and fails if a result is wrong. */
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>

#include "work.h"

enum { MOST_THREADS = 1024 };

struct __attribute__((packed)) record {
    uint64_t task;
    uint32_t visits;
    uint64_t sink;
};

static uint64_t threads, tasks, steps;
static struct record *records;
static uint64_t *squares;

static void *work(void *first) {
    for (uint64_t task = (uintptr_t)first; task < tasks; task += threads) {
        uint64_t sink = task;
        for (uint64_t i = 0; i < steps; i++) sink = step(sink);
        records[task] = (struct record){task, records[task].visits + 1, sink};
        squares[task] += task * task;
    }
    return NULL;
}

int main(int argc, char **argv) {
    threads = argc == 4 ? atoi(argv[1]) : 0;
    if (threads < 1 || threads > MOST_THREADS) {
        fputs("usage: results THREADS TASKS MICROSECONDS\n", stderr);
        return 2;
    }
    tasks = atol(argv[2]), steps = steps_in(atoi(argv[3]));
    records = calloc(tasks, sizeof *records), squares = calloc(tasks, sizeof *squares);
    pthread_t ids[MOST_THREADS];
    double began = seconds();
    for (uintptr_t i = 0; i < threads; i++)
        if (pthread_create(&ids[i], NULL, work, (void *)i)) return 1;
    for (uint64_t i = 0; i < threads; i++) pthread_join(ids[i], NULL);

    for (uint64_t task = 0; task < tasks; task++) {
        if (records[task].task != task || records[task].visits != 1 || squares[task] != task * task) {
            fprintf(stderr, "results: task %lu is wrong\n", task);
            return 1;
        }
    }
    printf("%.0f tasks/s\n", tasks / (seconds() - began));
    return 0;
}
