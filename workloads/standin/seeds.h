/* An index of where each k-mer occurs in the reads.
 *
 * Workers collect seeds in a small chunk for each bin, and put full chunks on the bin's list under
 * its mutex. Each bin is then emptied by one worker, which makes a shard of the index from it. */
#pragma once

#include "kmer.h"
#include "reads.h"

enum { SEED_K = 21, SEED_BINS = 1024 };

/* A k-mer ends just before base `end` of that read, on the strand given. */
struct place {
    uint64_t read : 47, end : 16, is_reverse : 1;
};

struct places {
    const struct place *each;
    uint32_t count;
};

struct seed_bins;
struct seed_index;

struct seed_bins *seeds_collect(const struct read_set *reads);

/* Frees the bins. */
struct seed_index *seeds_index(struct seed_bins *bins);

/* In no particular order. A k-mer that occurs once, or as often as only a repeat would, has none. */
struct places seeds_find(const struct seed_index *index, struct kmer kmer);
