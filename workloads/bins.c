/* Counts k-mers by partition: all of the heap passes from every thread to every other.
 *
 *   bins THREADS HEAP_MEBIBYTES [SEED]
 *
 * First each thread cuts simulated reads into k-mers, and appends each to the bin of its minimizer,
 * in chunks from malloc. Then each bin is taken by some thread, which counts its k-mers and frees
 * its chunks. What was counted is checked against what was appended. The answer is the same for any
 * number of threads; the time of each phase goes to standard error. */
#include <stdatomic.h>

#include "parallel.h"

enum { K = 31, MINIMIZER = 11, READ_KMERS = 220, COVERAGE = 20, BINS = 2048, BATCH_READS = 4096 };
/* A thread's chunks for a bin double in size, so that a small heap is not mostly empty chunks. */
enum { FIRST_CHUNK = 128, LARGEST_CHUNK = 4096 };

struct chunk {
    struct chunk *next;
    uint32_t used, room;
    uint64_t kmers[];
};

/* Open addressing. A count of zero marks a free slot. */
struct table {
    struct slot {
        uint64_t kmer, count;
    } *slots;
    uint64_t size, used;
};

static struct {
    uint64_t reads, genome, seed;
} job;

static struct {
    pthread_mutex_t lock;
    struct chunk *chunks;
} *bins;

static _Atomic uint64_t next_read, next_bin, appended, counted, distinct, digest;

static uint64_t base_at(uint64_t place) { return mix(job.seed + place / 32) >> place % 32 * 2 & 3; }

static uint64_t bin_of(uint64_t kmer) {
    uint64_t least = UINT64_MAX;
    for (int i = 0; i <= K - MINIMIZER; i++) {
        uint64_t rank = mix(kmer >> 2 * i & ((1 << 2 * MINIMIZER) - 1));
        if (rank < least) least = rank;
    }
    return least % BINS;
}

static void hand_over(uint64_t bin, struct chunk *chunk) {
    pthread_mutex_lock(&bins[bin].lock);
    chunk->next = bins[bin].chunks, bins[bin].chunks = chunk;
    pthread_mutex_unlock(&bins[bin].lock);
}

static void append(struct chunk **open, uint64_t kmer) {
    uint64_t bin = bin_of(kmer);
    struct chunk *chunk = open[bin];
    if (!chunk || chunk->used == chunk->room) {
        uint32_t room = !chunk ? FIRST_CHUNK : chunk->room < LARGEST_CHUNK ? 2 * chunk->room : LARGEST_CHUNK;
        if (chunk) hand_over(bin, chunk);
        require((chunk = open[bin] = malloc(sizeof *chunk + room * sizeof kmer)) != NULL, "out of memory");
        chunk->used = 0, chunk->room = room;
    }
    chunk->kmers[chunk->used++] = kmer;
}

static void *partition(void *number) {
    struct chunk **open = zeroed(BINS, sizeof *open);
    uint64_t sum = 0;
    for (uint64_t first; (first = atomic_fetch_add(&next_read, BATCH_READS)) < job.reads;)
        for (uint64_t read = first; read < first + BATCH_READS && read < job.reads; read++) {
            uint64_t start = mix(job.seed ^ read) % job.genome, kmer = 0;
            for (int i = 0; i < READ_KMERS + K - 1; i++) {
                kmer = (kmer << 2 | base_at(start + i)) & ((1ul << 2 * K) - 1);
                if (i >= K - 1) append(open, kmer), sum += mix(kmer);
            }
        }
    for (uint64_t i = 0, bin = mix((uintptr_t)number) % BINS; i < BINS; i++, bin = (bin + 1) % BINS)
        if (open[bin]) hand_over(bin, open[bin]);
    free(open);
    appended += sum;
    return NULL;
}

static void add(struct table *table, uint64_t kmer, uint64_t count) {
    uint64_t at = mix(kmer) & (table->size - 1);
    while (table->slots[at].count && table->slots[at].kmer != kmer) at = (at + 1) & (table->size - 1);
    table->used += !table->slots[at].count;
    table->slots[at].kmer = kmer, table->slots[at].count += count;
}

static void make_room(struct table *table, uint64_t more) {
    if (table->used + more < table->size / 4 * 3) return;
    struct table old = *table;
    *table = (struct table){.size = old.size ? 2 * old.size : 2 * LARGEST_CHUNK};
    table->slots = zeroed(table->size, sizeof *table->slots);
    for (uint64_t i = 0; i < old.size; i++)
        if (old.slots[i].count) add(table, old.slots[i].kmer, old.slots[i].count);
    free(old.slots);
}

static void *count(void *unused) {
    uint64_t sum = 0, kinds = 0, fingerprint = 0;
    for (uint64_t bin; (bin = next_bin++) < BINS;) {
        struct table table = {0};
        for (struct chunk *chunk = bins[bin].chunks, *next; chunk; chunk = next) {
            make_room(&table, chunk->used);
            for (uint32_t i = 0; i < chunk->used; i++) add(&table, chunk->kmers[i], 1);
            next = chunk->next;
            free(chunk);
        }
        for (uint64_t i = 0; i < table.size; i++) {
            struct slot slot = table.slots[i];
            if (slot.count) sum += slot.count * mix(slot.kmer), fingerprint += mix(mix(slot.kmer) + slot.count);
        }
        kinds += table.used;
        free(table.slots);
    }
    counted += sum;
    distinct += kinds;
    digest += fingerprint;
    return unused;
}

int main(int argc, char **argv) {
    if (argc < 3 || argc > 4 || atoi(argv[1]) < 1 || atoi(argv[2]) < 1) {
        fputs("usage: bins THREADS HEAP_MEBIBYTES [SEED]\n", stderr);
        return 2;
    }
    uint64_t threads = atoi(argv[1]), kmers = (atol(argv[2]) << 20) / sizeof(uint64_t);
    job.reads = kmers / READ_KMERS, job.genome = kmers / COVERAGE, job.seed = mix(argc > 3 ? atol(argv[3]) : 1);
    bins = zeroed(BINS, sizeof *bins);
    for (int bin = 0; bin < BINS; bin++) pthread_mutex_init(&bins[bin].lock, NULL);

    fprintf(stderr, "partitioned in %.2f s\n", in_parallel(threads, partition));
    fprintf(stderr, "counted in %.2f s\n", in_parallel(threads, count));
    require(counted == appended, "bins: what was counted is not what was appended");
    printf("%lu k-mers, %lu distinct, digest %016lx\n", job.reads * READ_KMERS, distinct, digest);
}
