/* The first half of counting: every k-mer of every read, grouped by partition.
 *
 * A worker turns a stretch of reads into one run, ordered by partition. Whoever then builds a
 * partition of the graph reads its slice of every run, so neither half takes a lock. */
#pragma once

#include "kmer.h"
#include "reads.h"

/* One occurrence of a canonical k-mer, with the base that followed it on each strand. */
typedef kmer_bits sighting;

enum strand { FORWARD, REVERSE };
enum { NO_BASE = 4 }; /* the read ended there */

static inline kmer_bits sighting_kmer(sighting seen) { return seen >> 6; }
static inline unsigned sighting_next(sighting seen, enum strand strand) {
    return (unsigned)seen >> 3 * strand & 7;
}

struct run {
    uint64_t *starts; /* partitions + 1 offsets into sightings */
    sighting *sightings;
};

struct runs {
    const struct read_set *reads;
    unsigned k;
    uint64_t partitions; /* a power of two, which depends on the reads alone */
    uint64_t count;
    struct run *each;
};

struct runs runs_collect(const struct read_set *reads, unsigned k);
void runs_free(struct runs *runs);
