/* Alignments, with a set rate of misses that nothing can hide.
 *
 *   dial THREADS CPU_SECONDS VISITS_PER_CPU_SECOND [SEED]
 *
 * A visit is one atomic addition to a cell that has a page to itself, and that some other thread
 * wrote last. So on N nodes it is a true miss N - 1 times in N. The cell's key decides what is
 * aligned next, and the scores decide the next cell: its address is unknown until the work is done.
 *
 * The work is a fixed number of alignments, so that the answer is the same on any machine and with
 * any number of threads. Standard error has the rate that this machine's CPU made of it. */
#include <stdatomic.h>

#include "parallel.h"

enum {
    BASES = 64,
    ALIGNMENTS_PER_SECOND = 150000,
    CHAINS_PER_SECOND = 10,
    CHAIN_LENGTH = ALIGNMENTS_PER_SECOND / CHAINS_PER_SECOND,
    CELLS = 1 << 15,
};

/* The low half is a key, which never changes. The high half is the sum of what visits added. */
struct cell {
    _Alignas(4096) _Atomic uint64_t word;
};

static struct {
    uint64_t threads, chains, rate, seed;
    struct cell *cells;
} job;

static struct {
    _Alignas(4096) _Atomic uint64_t next_chain, visits, digest;
    _Atomic uint32_t added;
} total;

struct tally {
    uint64_t visits, digest;
    uint32_t added;
};

static uint32_t key_of(uint64_t cell) { return mix(job.seed ^ cell); }

/* Odd, so that no lost or misplaced addition is multiplied away. */
static uint32_t weight_of(uint64_t cell) { return mix(cell) | 1; }

static void spell(uint64_t state, uint8_t *bases) {
    for (int i = 0; i < BASES; i++) bases[i] = mix(state + i / 32) >> i % 32 * 2 & 3;
}

static int edit_distance(uint64_t state) {
    uint8_t a[BASES], b[BASES];
    int row[BASES + 1];
    spell(state, a), spell(~state, b);
    for (int j = 0; j <= BASES; j++) row[j] = j;
    for (int i = 0; i < BASES; i++) {
        int diagonal = row[0]++;
        for (int j = 0; j < BASES; j++) {
            int gap = 1 + (row[j] < row[j + 1] ? row[j] : row[j + 1]), match = diagonal + (a[i] != b[j]);
            diagonal = row[j + 1];
            row[j + 1] = gap < match ? gap : match;
        }
    }
    return row[BASES];
}

static void follow_chain(uint64_t chain, struct tally *tally) {
    uint64_t state = mix(job.seed + chain), due = state % ALIGNMENTS_PER_SECOND;
    for (int i = 0; i < CHAIN_LENGTH; i++) {
        state = mix(state + edit_distance(state));
        if ((due += job.rate) < ALIGNMENTS_PER_SECOND) continue;
        due -= ALIGNMENTS_PER_SECOND;
        uint64_t cell = state % CELLS, amount = state >> 32;
        state ^= (uint32_t)atomic_fetch_add(&job.cells[cell].word, amount << 32);
        tally->visits++, tally->added += amount * weight_of(cell);
    }
    tally->digest += state;
}

/* Chains are taken in shrinking batches, so that the counter adds few misses of its own. */
static void *work(void *unused) {
    struct tally tally = {0};
    for (uint64_t chain = 0; chain < job.chains;) {
        uint64_t batch = 1 + (job.chains - chain) / job.threads / 4;
        chain = atomic_fetch_add(&total.next_chain, batch);
        for (; batch-- && chain < job.chains; chain++) follow_chain(chain, &tally);
    }
    total.visits += tally.visits;
    total.digest += tally.digest;
    total.added += tally.added;
    return unused;
}

int main(int argc, char **argv) {
    if (argc < 4 || argc > 5 || atoi(argv[1]) < 1 || atoi(argv[2]) < 1 ||
        (unsigned)atoi(argv[3]) > ALIGNMENTS_PER_SECOND) {
        fputs("usage: dial THREADS CPU_SECONDS VISITS_PER_CPU_SECOND [SEED]\n", stderr);
        return 2;
    }
    job.threads = atoi(argv[1]), job.chains = atol(argv[2]) * CHAINS_PER_SECOND, job.rate = atoi(argv[3]);
    job.seed = mix(argc > 4 ? atol(argv[4]) : 1);
    require((job.cells = aligned_alloc(sizeof *job.cells, CELLS * sizeof *job.cells)) != NULL, "out of memory");
    for (uint64_t cell = 0; cell < CELLS; cell++) job.cells[cell].word = key_of(cell);

    double took = in_parallel(job.threads, work), cpu = seconds_on(CLOCK_PROCESS_CPUTIME_ID);

    uint32_t found = 0;
    for (uint64_t cell = 0; cell < CELLS; cell++) {
        require((uint32_t)job.cells[cell].word == key_of(cell), "dial: a key has changed");
        found += (job.cells[cell].word >> 32) * weight_of(cell);
    }
    require(found == total.added, "dial: the cells do not hold what was added");
    fprintf(stderr, "%.2f s in parallel, %.1f CPU-s, %.0f visits a CPU-second\n", took, cpu, total.visits / cpu);
    printf("%lu visits, digest %016lx %08x\n", total.visits, total.digest, found);
}
