/* Aligns the rest of a read to the graph, from a k-mer that both share, by beam search.
 *
 * A path spells one candidate for the true sequence. It pays the quality of each call that it
 * contradicts, and for each of its k-mers a cost that falls with coverage. It may leave the graph
 * and rejoin it, since thinly covered stretches of the genome are missing there. At each base the
 * `depth` cheapest paths survive: 1 is a greedy walk, and the work grows in step with depth. */
#pragma once

#include "graph.h"

enum { MAX_EDITS = 12 };

struct edit {
    uint16_t at : 14, base : 2;
};

struct path {
    struct kmer last;
    uint32_t cost;
    bool off_graph;
    uint8_t edit_count;
    struct edit edits[MAX_EDITS];
};

/* One thread's working memory. */
struct aligner;

struct aligner *aligner_new(const struct graph *graph, unsigned depth);
void aligner_free(struct aligner *aligner);

/* The cheapest path found that goes on from `anchor` for as many bases as `rest` has. */
struct path align(struct aligner *aligner, struct kmer anchor, struct read rest);
