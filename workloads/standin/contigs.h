/* Contigs: the graph's unbranched paths, as FASTA. */
#pragma once

#include <sys/uio.h>

#include "graph.h"

/* FASTA text in one part for each shard. The order depends on the graph's k-mers alone. */
struct assembly {
    struct iovec *parts;
    uint64_t part_count;
};

struct assembly contigs_walk(const struct graph *graph, unsigned min_length);

/* Writes the assembly, which is used up. */
void contigs_write(struct assembly assembly, int fd);
