/* K-mers of two bits a base (A, C, G, T are 0 to 3), the last base lowest. */
#pragma once

#include "base.h"

/* Odd, so that no k-mer is its own reverse complement; leaves six of 128 bits spare. */
enum { MAX_K = 61 };

typedef unsigned __int128 kmer_bits;

/* Both strands are kept, so that sliding along a sequence costs two shifts. */
struct kmer {
    kmer_bits forward, reverse;
};

static inline unsigned complement(unsigned base) { return 3 - base; }
static inline kmer_bits kmer_mask(unsigned k) { return ((kmer_bits)1 << 2 * k) - 1; }

/* Drops the first base and appends `base`. */
static inline struct kmer kmer_push(struct kmer kmer, unsigned base, unsigned k) {
    return (struct kmer){(kmer.forward << 2 | base) & kmer_mask(k),
                         kmer.reverse >> 2 | (kmer_bits)complement(base) << 2 * (k - 1)};
}

static inline unsigned kmer_base(kmer_bits bits, unsigned index, unsigned k) {
    return bits >> 2 * (k - 1 - index) & 3;
}

static inline struct kmer kmer_from_bits(kmer_bits bits, unsigned k) {
    struct kmer kmer = {0};
    for (unsigned i = 0; i < k; i++) kmer = kmer_push(kmer, kmer_base(bits, i, k), k);
    return kmer;
}

static inline struct kmer kmer_flip(struct kmer kmer) {
    return (struct kmer){kmer.reverse, kmer.forward};
}

/* A k-mer is stored as the lesser of its two strands. */
static inline bool kmer_is_canonical(struct kmer kmer) { return kmer.forward < kmer.reverse; }
static inline kmer_bits kmer_canonical(struct kmer kmer) { return MIN(kmer.forward, kmer.reverse); }

static inline uint64_t kmer_hash(kmer_bits bits) {
    uint64_t hash = (uint64_t)bits ^ (uint64_t)(bits >> 64) * 0x9e3779b97f4a7c15;
    hash = (hash ^ hash >> 32) * 0xbf58476d1ce4e5b9;
    hash = (hash ^ hash >> 29) * 0x94d049bb133111eb;
    return hash ^ hash >> 32;
}

/* Where to start probing a table. The low bits are left to choose the partition. */
static inline uint64_t hash_slot(uint64_t hash, uint64_t slots) {
    return (unsigned __int128)hash * slots >> 64;
}

static inline uint64_t next_slot(uint64_t slot, uint64_t slots) {
    return slot + 1 == slots ? 0 : slot + 1;
}
