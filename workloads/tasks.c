/* Workers that take tasks from a counter on their parent's stack: tasks THREADS SECONDS MICROSECONDS
 *
 * The counter's neighbours describe the job, and a task reads them all the time. Many parallel
 * loops are written like that. Prints the rate, and fails if a task was lost or done twice. */
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#include "work.h"

enum { MOST_THREADS = 1024, STEPS_BETWEEN_READS = 16 };

struct job {
    volatile uint64_t rounds, salt, stop;
    uint64_t next_task;
};

struct tally {
    uint64_t tasks, sum, sink;
};

static void *work(void *argument) {
    struct job *job = argument;
    struct tally tally = {0}, *result = malloc(sizeof tally);
    for (; !job->stop; tally.tasks++) {
        tally.sum += __atomic_fetch_add(&job->next_task, 1, __ATOMIC_RELAXED);
        for (uint64_t round = 0; round < job->rounds; round++) {
            tally.sink += job->salt;
            for (int i = 0; i < STEPS_BETWEEN_READS; i++) tally.sink = step(tally.sink);
        }
    }
    *result = tally;
    return result;
}

int main(int argc, char **argv) {
    int threads = argc == 4 ? atoi(argv[1]) : 0;
    if (threads < 1 || threads > MOST_THREADS) {
        fputs("usage: tasks THREADS SECONDS MICROSECONDS\n", stderr);
        return 2;
    }
    struct job job = {.rounds = steps_in(atoi(argv[3])) / STEPS_BETWEEN_READS, .salt = threads};
    pthread_t *ids = calloc(threads, sizeof *ids);
    double began = seconds();
    for (int i = 0; i < threads; i++)
        if (pthread_create(&ids[i], NULL, work, &job)) return 1;
    sleep(atoi(argv[2]));
    job.stop = 1;

    uint64_t tasks = 0, sum = 0;
    for (int i = 0; i < threads; i++) {
        struct tally *tally;
        pthread_join(ids[i], (void **)&tally);
        tasks += tally->tasks;
        sum += tally->sum;
    }
    printf("%.0f tasks/s\n", tasks / (seconds() - began));
    if (tasks == job.next_task && sum == tasks * (tasks - 1) / 2) return 0;
    fputs("tasks: one was lost or done twice\n", stderr);
    return 1;
}
