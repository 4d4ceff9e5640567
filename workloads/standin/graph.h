/* The de Bruijn graph: a hash table of solid k-mers for each partition, read-only once built. */
#pragma once

#include "count.h"

struct node {
    uint64_t high, low; /* the canonical k-mer, in halves so that a node takes 24 bytes */
    uint32_t coverage;  /* 0 marks an empty slot */
    uint8_t edges[2];   /* for each strand, a bit for each base that may follow */
};

struct shard {
    struct node *nodes;
    uint64_t slots;
};

struct graph {
    unsigned k;
    uint64_t shard_count;
    struct shard *shards;
};

/* Counts the sightings, and keeps the k-mers and edges seen at least `min_count` times. */
struct graph graph_build(const struct runs *runs, unsigned min_count);
void graph_free(struct graph *graph);

static inline kmer_bits node_kmer(const struct node *node) {
    return (kmer_bits)node->high << 64 | node->low;
}

/* The node of a k-mer on either strand, or NULL. */
static inline const struct node *graph_find(const struct graph *graph, struct kmer kmer) {
    kmer_bits key = kmer_canonical(kmer);
    uint64_t hash = kmer_hash(key);
    struct shard shard = graph->shards[hash & (graph->shard_count - 1)];
    uint64_t slot = hash_slot(hash, shard.slots);
    for (; shard.nodes[slot].coverage; slot = next_slot(slot, shard.slots))
        if (node_kmer(&shard.nodes[slot]) == key) return &shard.nodes[slot];
    return NULL;
}
