/* Each path is walked from both of its ends and kept from the lesser one. That doubles the
 * look-ups, but needs no marks in the graph and gives one result however threads interleave.
 * A ring with no end is left out. */
#include "contigs.h"

#include <errno.h>
#include <inttypes.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "pool.h"
#include "progress.h"

enum { LINE_BASES = 80 };

/* A node, read along one of its strands. */
struct place {
    struct kmer kmer;
    const struct node *node;
};

struct buffer {
    char *bytes;
    size_t length, capacity;
};

static void append(struct buffer *buffer, const char *bytes, size_t length) {
    buffer->bytes = heap_reserve(buffer->bytes, &buffer->capacity, buffer->length + length, 1);
    memcpy(buffer->bytes + buffer->length, bytes, length);
    buffer->length += length;
}

static void append_base(struct buffer *buffer, unsigned base) { append(buffer, &"ACGT"[base], 1); }

static struct place turn_round(struct place place) {
    return (struct place){kmer_flip(place.kmer), place.node};
}

static unsigned edges_ahead(struct place place) {
    return place.node->edges[kmer_is_canonical(place.kmer) ? FORWARD : REVERSE];
}

/* Moves on if there is one way ahead, and the way back from there is the only one too. */
static bool step(const struct graph *graph, struct place *place) {
    unsigned ahead = edges_ahead(*place);
    if (__builtin_popcount(ahead) != 1) return false;
    struct place next = {.kmer = kmer_push(place->kmer, __builtin_ctz(ahead), graph->k)};
    next.node = graph_find(graph, next.kmer);
    if (!next.node || next.node == place->node) return false;
    if (edges_ahead(turn_round(next)) != 1u << (place->kmer.reverse & 3)) return false;
    *place = next;
    return true;
}

static int compare_places(const void *a, const void *b) {
    kmer_bits left = ((const struct place *)a)->kmer.forward;
    kmer_bits right = ((const struct place *)b)->kmer.forward;
    return (left > right) - (left < right);
}

/* The places in a shard where a path begins, sorted: slots depend on the order of insertion. */
static struct place *find_starts(const struct graph *graph, struct shard shard, size_t *count) {
    struct place *starts = NULL;
    size_t capacity = 0;
    *count = 0;
    for (const struct node *node = shard.nodes; node < shard.nodes + shard.slots; node++) {
        if (!node->coverage) continue;
        struct place place = {kmer_from_bits(node_kmer(node), graph->k), node};
        for (int strand = 0; strand < 2; strand++, place = turn_round(place)) {
            struct place behind = turn_round(place);
            if (step(graph, &behind)) continue;
            starts = heap_reserve(starts, &capacity, *count + 1, sizeof *starts);
            starts[(*count)++] = place;
        }
    }
    if (starts) qsort(starts, *count, sizeof *starts, compare_places);
    return starts;
}

struct contig {
    struct buffer bases;
    uint64_t coverage; /* the mean over its k-mers */
};

/* Spells the path from `start`, and returns whether this is the end to keep it from. */
static bool spell(const struct graph *graph, struct place start, struct contig *contig) {
    struct place place = start;
    uint64_t coverage = start.node->coverage;
    contig->bases.length = 0;
    for (unsigned i = 0; i < graph->k; i++)
        append_base(&contig->bases, kmer_base(start.kmer.forward, i, graph->k));
    while (step(graph, &place)) {
        append_base(&contig->bases, place.kmer.forward & 3);
        coverage += place.node->coverage;
    }
    contig->coverage = coverage / (contig->bases.length - graph->k + 1);
    return start.kmer.forward < place.kmer.reverse;
}

static void append_fasta(struct buffer *text, uint64_t shard, uint64_t number,
                         const struct contig *contig) {
    char header[128];
    size_t length = contig->bases.length;
    append(text, header,
           sprintf(header, ">contig_%" PRIu64 "_%" PRIu64 " length=%zu coverage=%" PRIu64 "\n",
                   shard, number, length, contig->coverage));
    for (size_t at = 0; at < length; at += LINE_BASES) {
        append(text, contig->bases.bytes + at, MIN(LINE_BASES, length - at));
        append(text, "\n", 1);
    }
}

struct walk {
    struct graph graph;
    unsigned min_length;
    struct iovec *parts;
};

static struct iovec walk_shard(const struct walk *walk, uint64_t shard, struct contig *scratch) {
    size_t count;
    struct place *starts = find_starts(&walk->graph, walk->graph.shards[shard], &count);
    struct buffer text = {0};
    struct tally tally = {0};
    for (size_t i = 0; i < count; i++) {
        bool kept = spell(&walk->graph, starts[i], scratch);
        if (!kept || scratch->bases.length < walk->min_length) continue;
        append_fasta(&text, shard, tally.contigs++, scratch);
        tally.bases += scratch->bases.length;
    }
    heap_free(starts);
    progress_add(&tally);
    return (struct iovec){text.bytes, text.length};
}

static void walk_shards(void *context, uint64_t begin, uint64_t end) {
    const struct walk walk = *(struct walk *)context;
    struct contig scratch = {0};
    for (uint64_t shard = begin; shard < end; shard++)
        walk.parts[shard] = walk_shard(&walk, shard, &scratch);
    heap_free(scratch.bases.bytes);
}

struct assembly contigs_walk(const struct graph *graph, unsigned min_length) {
    struct walk walk = {*graph, min_length, heap_zeroed(graph->shard_count, sizeof *walk.parts)};
    pool_run(walk_shards, &walk, graph->shard_count, 1);
    return (struct assembly){walk.parts, graph->shard_count};
}

void contigs_write(struct assembly assembly, int fd) {
    struct iovec *part = assembly.parts, *end = part + assembly.part_count;
    while (part < end) {
        ssize_t written = writev(fd, part, MIN(end - part, IOV_MAX));
        if (written < 0 && errno == EINTR) continue;
        if (written < 0) die("cannot write the contigs: %s", strerror(errno));
        for (; part < end && (size_t)written >= part->iov_len; part++) written -= part->iov_len;
        if (written)
            *part = (struct iovec){(char *)part->iov_base + written, part->iov_len - written};
    }
}
