#include "graph.h"

#include "pool.h"
#include "progress.h"

/* An edge this many times weaker than its sibling is a repeated sequencing error. */
enum { DOMINANCE = 12 };

struct counter {
    kmer_bits kmer;
    uint32_t seen;          /* 0 marks an empty slot */
    uint8_t followed[2][4]; /* by strand and next base */
};

struct table {
    struct counter *counters;
    uint64_t slots, used;
};

static struct table table_new(uint64_t slots) {
    return (struct table){.counters = heap_zeroed(slots, sizeof(struct counter)), .slots = slots};
}

/* The k-mer's counter, or the empty slot where it belongs. */
static struct counter *table_probe(const struct table *table, kmer_bits kmer) {
    uint64_t slot = hash_slot(kmer_hash(kmer), table->slots);
    while (table->counters[slot].seen && table->counters[slot].kmer != kmer)
        slot = next_slot(slot, table->slots);
    return &table->counters[slot];
}

static void table_grow(struct table *table) {
    struct table larger = table_new(2 * table->slots);
    larger.used = table->used;
    for (struct counter *old = table->counters; old < table->counters + table->slots; old++)
        if (old->seen) *table_probe(&larger, old->kmer) = *old;
    heap_free(table->counters);
    *table = larger;
}

/* Counts saturate, which keeps them independent of the order of the sightings. */
static void table_count(struct table *table, sighting seen) {
    if (table->used >= table->slots / 4 * 3) table_grow(table);
    struct counter *counter = table_probe(table, sighting_kmer(seen));
    counter->kmer = sighting_kmer(seen);
    table->used += !counter->seen;
    counter->seen += counter->seen < UINT32_MAX;
    for (enum strand strand = FORWARD; strand <= REVERSE; strand++) {
        unsigned base = sighting_next(seen, strand);
        if (base != NO_BASE && counter->followed[strand][base] < UINT8_MAX)
            counter->followed[strand][base]++;
    }
}

static struct table count_partition(const struct runs *runs, uint64_t partition) {
    const struct run *end = runs->each + runs->count;
    uint64_t total = 0;
    for (const struct run *run = runs->each; run < end; run++)
        total += run->starts[partition + 1] - run->starts[partition];
    /* At usual coverage and error rates, under a third of the sightings are distinct. */
    struct table table = table_new(total / 2 + 64);
    for (const struct run *run = runs->each; run < end; run++)
        for (uint64_t i = run->starts[partition]; i < run->starts[partition + 1]; i++)
            table_count(&table, run->sightings[i]);
    return table;
}

static uint8_t trusted_edges(const uint8_t followed[4], unsigned min_count) {
    unsigned strongest = MAX(MAX(followed[0], followed[1]), MAX(followed[2], followed[3]));
    unsigned needed = MAX(min_count, howmany(strongest, DOMINANCE));
    uint8_t edges = 0;
    for (unsigned base = 0; base < 4; base++) edges |= (followed[base] >= needed) << base;
    return edges;
}

static void shard_insert(struct shard shard, const struct counter *counter, unsigned min_count) {
    uint64_t slot = hash_slot(kmer_hash(counter->kmer), shard.slots);
    while (shard.nodes[slot].coverage) slot = next_slot(slot, shard.slots);
    shard.nodes[slot] = (struct node){
        .high = counter->kmer >> 64,
        .low = counter->kmer,
        .coverage = counter->seen,
        .edges = {trusted_edges(counter->followed[FORWARD], min_count),
                  trusted_edges(counter->followed[REVERSE], min_count)},
    };
}

static struct shard keep_solid(const struct table *table, unsigned min_count) {
    const struct counter *end = table->counters + table->slots;
    uint64_t solid = 0;
    for (const struct counter *c = table->counters; c < end; c++) solid += c->seen >= min_count;
    /* Half empty, because most of the aligner's look-ups are for absent k-mers. */
    struct shard shard = {.slots = 2 * solid + 1};
    shard.nodes = heap_zeroed(shard.slots, sizeof *shard.nodes);
    for (const struct counter *c = table->counters; c < end; c++)
        if (c->seen >= min_count) shard_insert(shard, c, min_count);
    progress_add(&(struct tally){.distinct = table->used, .solid = solid});
    return shard;
}

struct build {
    struct runs runs;
    unsigned min_count;
    struct shard *shards;
};

static void build_shards(void *context, uint64_t begin, uint64_t end) {
    const struct build build = *(struct build *)context;
    for (uint64_t partition = begin; partition < end; partition++) {
        struct table table = count_partition(&build.runs, partition);
        build.shards[partition] = keep_solid(&table, build.min_count);
        heap_free(table.counters);
    }
}

struct graph graph_build(const struct runs *runs, unsigned min_count) {
    struct build build = {*runs, min_count, heap_zeroed(runs->partitions, sizeof *build.shards)};
    pool_run(build_shards, &build, runs->partitions, 1);
    return (struct graph){runs->k, runs->partitions, build.shards};
}

static void free_shards(void *context, uint64_t begin, uint64_t end) {
    struct shard *shards = context;
    for (uint64_t i = begin; i < end; i++) heap_free(shards[i].nodes);
}

void graph_free(struct graph *graph) {
    pool_run(free_shards, graph->shards, graph->shard_count, 16);
    heap_free(graph->shards);
}
