/* Worker threads that share one queue of jobs and meet at a barrier after each phase.
 * Only the main thread calls these functions. */
#pragma once

#include "base.h"

/* Does items [begin, end) of a job. */
typedef void job_fn(void *context, uint64_t begin, uint64_t end);

void pool_start(unsigned threads);
void pool_stop(void);
unsigned pool_threads(void);

/* Queues a job of `items` items, which workers take at least `grain` at a time. */
void pool_submit(job_fn *run, void *context, uint64_t items, uint64_t grain);

/* Ends the phase: returns when every queued job is done. */
void pool_wait(void);

/* A phase of one job. */
void pool_run(job_fn *run, void *context, uint64_t items, uint64_t grain);
