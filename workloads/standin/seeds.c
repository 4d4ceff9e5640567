#include "seeds.h"

#include <pthread.h>
#include <stdatomic.h>
#include <stdlib.h>

#include "pool.h"
#include "progress.h"

enum { CHUNK_SEEDS = 60, BATCH_READS = 512, MOST_PLACES = 200 };

struct chunk {
    struct chunk *next;
    uint64_t used;
    struct seed {
        uint64_t kmer;
        struct place place;
    } seeds[CHUNK_SEEDS];
};

struct bin {
    pthread_mutex_t lock;
    struct chunk *chunks;
    uint64_t seeds, chunk_count;
};

struct seed_bins {
    struct bin each[SEED_BINS];
};

/* A slot of an open table. It is free if its count is zero. */
struct key {
    uint64_t kmer;
    uint32_t first, count;
};

struct shard {
    struct key *keys;
    uint64_t slots;
    struct place *places;
};

struct seed_index {
    struct shard shards[SEED_BINS];
};

static unsigned bin_of(uint64_t kmer) { return kmer_hash(kmer) % SEED_BINS; }

static struct key *probe(struct key *keys, uint64_t slots, uint64_t kmer) {
    uint64_t slot = hash_slot(kmer_hash(kmer), slots);
    while (keys[slot].count && keys[slot].kmer != kmer) slot = next_slot(slot, slots);
    return &keys[slot];
}

static void hand_over(struct bin *bin, struct chunk *chunk) {
    pthread_mutex_lock(&bin->lock);
    chunk->next = bin->chunks;
    bin->chunks = chunk;
    bin->seeds += chunk->used;
    bin->chunk_count++;
    pthread_mutex_unlock(&bin->lock);
}

/* Chunks are too many to count one by one, so they come straight from malloc. */
static void add_seed(struct seed_bins *bins, struct chunk **open, struct seed seed) {
    unsigned bin = bin_of(seed.kmer);
    struct chunk *chunk = open[bin];
    if (!chunk) {
        if (!(chunk = open[bin] = malloc(sizeof *chunk))) die("out of memory for seeds");
        chunk->used = 0;
    }
    chunk->seeds[chunk->used++] = seed;
    if (chunk->used < CHUNK_SEEDS) return;
    hand_over(&bins->each[bin], chunk);
    open[bin] = NULL;
}

struct collection {
    struct read_set reads;
    struct seed_bins *bins;
    _Atomic uint64_t next_read;
};

static void collect(void *context, uint64_t first_worker, uint64_t last_worker) {
    (void)first_worker, (void)last_worker;
    struct collection *job = context;
    const struct read_set reads = job->reads;
    struct seed_bins *bins = job->bins;
    struct chunk *open[SEED_BINS] = {0};
    struct tally tally = {0};
    for (uint64_t begin; (begin = atomic_fetch_add(&job->next_read, BATCH_READS)) < reads.count;) {
        struct read_cursor cursor = reads_seek(&reads, begin);
        for (uint64_t number = begin; number < MIN(begin + BATCH_READS, reads.count); number++) {
            struct read read = reads_next(&cursor);
            struct kmer kmer = {0};
            for (unsigned end = 1; end <= read.length; end++) {
                kmer = kmer_push(kmer, call_base(read.calls[end - 1]), SEED_K);
                if (end < SEED_K) continue;
                struct place place = {number, end, !kmer_is_canonical(kmer)};
                add_seed(bins, open, (struct seed){kmer_canonical(kmer), place});
                tally.kmers++;
            }
        }
    }
    for (unsigned bin = 0; bin < SEED_BINS; bin++)
        if (open[bin]) hand_over(&bins->each[bin], open[bin]);
    progress_add(&tally);
}

struct seed_bins *seeds_collect(const struct read_set *reads) {
    struct collection job = {.reads = *reads, .bins = heap_zeroed(1, sizeof *job.bins)};
    for (unsigned bin = 0; bin < SEED_BINS; bin++)
        pthread_mutex_init(&job.bins->each[bin].lock, NULL);
    pool_run(collect, &job, pool_threads(), 1);
    for (unsigned bin = 0; bin < SEED_BINS; bin++)
        heap_count(job.bins->each[bin].chunk_count * sizeof(struct chunk));
    return job.bins;
}

static struct seed *drain(const struct bin *bin) {
    struct seed *seeds = heap_alloc(bin->seeds * sizeof *seeds), *end = seeds;
    for (struct chunk *chunk = bin->chunks, *next; chunk; chunk = next) {
        for (uint64_t i = 0; i < chunk->used; i++) *end++ = chunk->seeds[i];
        next = chunk->next;
        free(chunk);
    }
    heap_count(-(int64_t)(bin->chunk_count * sizeof(struct chunk)));
    return seeds;
}

/* By radix, so that equal k-mers are in a row. Returns whichever array then holds them. */
static struct seed *sort(struct seed *seeds, uint64_t count) {
    enum { BITS = 11, DIGITS = 1 << BITS };
    struct seed *spare = heap_alloc(count * sizeof *spare);
    for (unsigned shift = 0; shift < 2 * SEED_K; shift += BITS) {
        uint64_t starts[DIGITS + 1] = {0};
        for (uint64_t i = 0; i < count; i++) starts[(seeds[i].kmer >> shift) % DIGITS + 1]++;
        for (unsigned digit = 0; digit < DIGITS; digit++) starts[digit + 1] += starts[digit];
        for (uint64_t i = 0; i < count; i++)
            spare[starts[(seeds[i].kmer >> shift) % DIGITS]++] = seeds[i];
        struct seed *sorted = spare;
        spare = seeds;
        seeds = sorted;
    }
    heap_free(spare);
    return seeds;
}

static uint64_t count_alike(const struct seed *seed, const struct seed *end) {
    uint64_t count = 1;
    while (seed + count < end && seed[count].kmer == seed->kmer) count++;
    return count;
}

static bool is_useful(uint64_t occurrences) { return occurrences > 1 && occurrences <= MOST_PLACES; }

static struct shard make_shard(const struct bin *bin, struct tally *tally) {
    if (bin->seeds > UINT32_MAX) die("a bin has too many seeds");
    struct seed *seeds = sort(drain(bin), bin->seeds), *end = seeds + bin->seeds;
    uint64_t keys = 0, places = 0, alike;
    for (const struct seed *seed = seeds; seed < end; seed += alike, tally->distinct++)
        if (is_useful(alike = count_alike(seed, end))) keys++, places += alike;
    tally->solid += keys;

    struct shard shard = {.slots = 2 * keys + 1};
    shard.keys = heap_zeroed(shard.slots, sizeof *shard.keys);
    shard.places = heap_alloc(places * sizeof *shard.places);
    places = 0;
    for (const struct seed *seed = seeds; seed < end; seed += alike) {
        if (!is_useful(alike = count_alike(seed, end))) continue;
        *probe(shard.keys, shard.slots, seed->kmer) = (struct key){seed->kmer, places, alike};
        for (uint64_t i = 0; i < alike; i++) shard.places[places++] = seed[i].place;
    }
    heap_free(seeds);
    return shard;
}

struct indexing {
    const struct seed_bins *bins;
    struct seed_index *index;
};

static void make_shards(void *context, uint64_t begin, uint64_t end) {
    const struct indexing job = *(struct indexing *)context;
    struct tally tally = {0};
    for (uint64_t bin = begin; bin < end; bin++)
        job.index->shards[bin] = make_shard(&job.bins->each[bin], &tally);
    progress_add(&tally);
}

struct seed_index *seeds_index(struct seed_bins *bins) {
    struct indexing job = {bins, heap_zeroed(1, sizeof *job.index)};
    pool_run(make_shards, &job, SEED_BINS, 1);
    heap_free(bins);
    return job.index;
}

struct places seeds_find(const struct seed_index *index, struct kmer kmer) {
    uint64_t canonical = kmer_canonical(kmer);
    const struct shard *shard = &index->shards[bin_of(canonical)];
    const struct key *key = probe(shard->keys, shard->slots, canonical);
    return (struct places){shard->places + key->first, key->count};
}
