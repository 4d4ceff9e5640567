/* An exchange of slices: each thread writes a few runs, and then reads its slice of every run.
 *
 *   shuffle THREADS RUNS PARTITIONS SLICE_BYTES PARTITIONS_READ [SEED]
 *
 * A run holds one slice of each partition, of uneven length. Threads take partitions from a queue, in order.
 * If only some are read, a few nodes can see what each of many would. A partition's words are counted in
 * a hash table, and their sum is checked. Prints the rate of the exchange. */
#include <stdatomic.h>

#include "parallel.h"

enum { SLOTS = 1 << 12, KINDS = SLOTS / 2 };

static struct {
    uint64_t threads, runs, partitions, slice_words, wanted, seed;
    struct run {
        uint64_t *starts, *words;
    } *each;
} job __attribute__((aligned(4096)));

static struct {
    pthread_barrier_t step;
    pthread_mutex_t queue;
    uint64_t turns;
    _Atomic uint64_t words;
    double began, ended;
} shared __attribute__((aligned(4096)));

struct slot {
    uint64_t kind, count;
};

static uint64_t length_of(uint64_t run, uint64_t partition) {
    return job.slice_words * 3 / 4 + mix(job.seed + (run << 32) + partition) % (job.slice_words / 2 + 1);
}

/* A slice's words are hashes of this and the numbers after it. */
static uint64_t first_word(uint64_t run, uint64_t partition) { return mix(job.seed ^ (partition << 32 | run)); }

static struct run make_run(uint64_t run) {
    uint64_t *starts = zeroed(job.partitions + 1, sizeof *starts);
    for (uint64_t p = 0; p < job.partitions; p++) starts[p + 1] = starts[p] + length_of(run, p);
    uint64_t *words = zeroed(starts[job.partitions], sizeof *words);
    for (uint64_t p = 0; p < job.partitions; p++)
        for (uint64_t i = starts[p], word = first_word(run, p); i < starts[p + 1]; i++) words[i] = mix(word++);
    return (struct run){starts, words};
}

/* Returns the sum of its words. */
static __attribute__((noinline)) uint64_t count(struct slot *table, uint64_t partition) {
    uint64_t sum = 0;
    for (const struct run *run = job.each; run < job.each + job.runs; run++)
        for (uint64_t i = run->starts[partition]; i < run->starts[partition + 1]; i++) {
            uint64_t kind = run->words[i] % KINDS, at = mix(kind) % SLOTS;
            while (table[at].count && table[at].kind != kind) at = (at + 1) % SLOTS;
            table[at].kind = kind, table[at].count++;
            sum += run->words[i];
        }
    return sum;
}

static uint64_t take_turn(void) {
    pthread_mutex_lock(&shared.queue);
    uint64_t turn = shared.turns++;
    pthread_mutex_unlock(&shared.queue);
    return turn;
}

static void *work(void *number) {
    uint64_t me = (uintptr_t)number;
    struct slot *table = zeroed(SLOTS, sizeof *table);
    for (uint64_t run = me; run < job.runs; run += job.threads) job.each[run] = make_run(run);
    pthread_barrier_wait(&shared.step);
    if (me == 0) shared.began = seconds_on(CLOCK_MONOTONIC);
    for (uint64_t turn; (turn = take_turn()) < job.wanted;) {
        uint64_t spacing = job.partitions / job.wanted;
        uint64_t partition = turn * spacing + mix(job.seed + turn) % spacing;
        uint64_t sum = count(table, partition), words = 0;
        for (uint64_t run = 0; run < job.runs; run++) {
            uint64_t length = length_of(run, partition);
            for (uint64_t i = 0, word = first_word(run, partition); i < length; i++) sum -= mix(word + i);
            words += length;
        }
        require(sum == 0, "shuffle: a partition is not what was written");
        shared.words += words;
    }
    pthread_barrier_wait(&shared.step);
    if (me == 0) shared.ended = seconds_on(CLOCK_MONOTONIC);
    return NULL;
}

int main(int argc, char **argv) {
    uint64_t given[6] = {[5] = 1};
    for (int i = 1; i < argc && i <= 6; i++) given[i - 1] = atol(argv[i]);
    job.threads = given[0], job.runs = given[1], job.partitions = given[2];
    job.slice_words = given[3] / sizeof(uint64_t), job.wanted = given[4], job.seed = mix(given[5]);
    if (argc > 7 || !job.threads || !job.runs || !job.slice_words || !job.wanted || job.wanted > job.partitions) {
        fputs("usage: shuffle THREADS RUNS PARTITIONS SLICE_BYTES PARTITIONS_READ [SEED]\n", stderr);
        return 2;
    }
    job.each = zeroed(job.runs, sizeof *job.each);
    pthread_mutex_init(&shared.queue, NULL);
    pthread_barrier_init(&shared.step, NULL, job.threads);
    in_parallel(job.threads, work);
    double took = shared.ended - shared.began;
    printf("%.0f slices a second, %.3f GB/s, in %.2f s, all right\n", job.runs * job.wanted / took,
           shared.words * sizeof(uint64_t) / took / 1e9, took);
}
