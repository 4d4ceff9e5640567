#include "pool.h"

#include <pthread.h>
#include <string.h>

enum { STACK_BYTES = 512 << 10 };

struct job {
    job_fn *run;
    void *context;
    uint64_t begin, end, grain;
    struct job *next;
};

static struct {
    pthread_mutex_t lock;
    pthread_cond_t changed;
    struct job *head, *tail;
    uint64_t phases_closed; /* phases that will get no more jobs */
    bool stopping;
} queue = {.lock = PTHREAD_MUTEX_INITIALIZER, .changed = PTHREAD_COND_INITIALIZER};

static pthread_barrier_t phase_end;
static pthread_t *workers;
static unsigned worker_count;

/* Shares shrink as a job drains: few visits to the lock, and all threads finish together. */
static struct job split_head(void) {
    struct job *job = queue.head, share = *job;
    uint64_t left = job->end - job->begin;
    share.end = job->begin += MIN(left, MAX(job->grain, left / (4 * worker_count)));
    if (job->begin == job->end) {
        queue.head = job->next;
        heap_free(job);
    }
    return share;
}

enum turn { WORK, PHASE_OVER, STOP };

static enum turn take(uint64_t phase, struct job *share) {
    pthread_mutex_lock(&queue.lock);
    while (!queue.head && queue.phases_closed == phase && !queue.stopping)
        pthread_cond_wait(&queue.changed, &queue.lock);
    enum turn turn = queue.head ? WORK : queue.stopping ? STOP : PHASE_OVER;
    if (turn == WORK) *share = split_head();
    pthread_mutex_unlock(&queue.lock);
    return turn;
}

static void *work(void *unused) {
    for (uint64_t phase = 0;;) {
        struct job share;
        switch (take(phase, &share)) {
        case WORK: share.run(share.context, share.begin, share.end); break;
        case PHASE_OVER:
            pthread_barrier_wait(&phase_end);
            phase++;
            break;
        case STOP: return unused;
        }
    }
}

void pool_start(unsigned threads) {
    pthread_attr_t attributes;
    pthread_attr_init(&attributes);
    pthread_attr_setstacksize(&attributes, STACK_BYTES);
    pthread_barrier_init(&phase_end, NULL, threads + 1);
    worker_count = threads;
    workers = heap_zeroed(threads, sizeof *workers);
    for (unsigned i = 0; i < threads; i++) {
        int error = pthread_create(&workers[i], &attributes, work, NULL);
        if (error) die("cannot start thread %u: %s", i + 1, strerror(error));
    }
    pthread_attr_destroy(&attributes);
}

void pool_stop(void) {
    pthread_mutex_lock(&queue.lock);
    queue.stopping = true;
    pthread_mutex_unlock(&queue.lock);
    pthread_cond_broadcast(&queue.changed);
    for (unsigned i = 0; i < worker_count; i++) pthread_join(workers[i], NULL);
    pthread_barrier_destroy(&phase_end);
    heap_free(workers);
}

unsigned pool_threads(void) { return worker_count; }

void pool_submit(job_fn *run, void *context, uint64_t items, uint64_t grain) {
    if (!items) return;
    struct job *job = heap_alloc(sizeof *job);
    *job = (struct job){.run = run, .context = context, .end = items, .grain = grain};
    pthread_mutex_lock(&queue.lock);
    *(queue.head ? &queue.tail->next : &queue.head) = job;
    queue.tail = job;
    pthread_mutex_unlock(&queue.lock);
    if (items > grain) pthread_cond_broadcast(&queue.changed);
    else pthread_cond_signal(&queue.changed);
}

void pool_wait(void) {
    pthread_mutex_lock(&queue.lock);
    queue.phases_closed++;
    pthread_mutex_unlock(&queue.lock);
    pthread_cond_broadcast(&queue.changed);
    pthread_barrier_wait(&phase_end);
}

void pool_run(job_fn *run, void *context, uint64_t items, uint64_t grain) {
    pool_submit(run, context, items, grain);
    pool_wait();
}
