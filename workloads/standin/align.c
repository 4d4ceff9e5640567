#include "align.h"

#include <string.h>

/* Costs are on the Phred scale, like qualities. */
enum {
    LEAVE_GRAPH = 24,
    OFF_GRAPH = 12,  /* for each absent k-mer: well above the thinnest solid one */
    THIN_KMER = 6,   /* divided by the k-mer's coverage */
    COST_RANGE = 512 /* paths this much worse than the best are dropped */
};

/* A path with one more base, before it is known to survive. */
struct step {
    uint32_t cost;
    uint32_t parent : 29, base : 2, off_graph : 1;
};

struct aligner {
    struct graph graph;
    unsigned depth, path_count, step_count;
    struct path *paths, *next_paths; /* depth of each */
    struct step *steps;              /* four for each path */
    uint32_t *by_suffix;             /* two slots for each path: 1 + its index, or 0 */
};

struct aligner *aligner_new(const struct graph *graph, unsigned depth) {
    size_t each = 2 * sizeof(struct path) + 4 * sizeof(struct step) + 2 * sizeof(uint32_t);
    size_t header = roundup(sizeof(struct aligner), _Alignof(struct path));
    struct aligner *aligner = heap_alloc(header + depth * each);
    *aligner = (struct aligner){.graph = *graph, .depth = depth};
    aligner->paths = (struct path *)((char *)aligner + header);
    aligner->next_paths = aligner->paths + depth;
    aligner->steps = (struct step *)(aligner->next_paths + depth);
    aligner->by_suffix = (uint32_t *)(aligner->steps + 4 * depth);
    return aligner;
}

void aligner_free(struct aligner *aligner) { heap_free(aligner); }

/* Records the step from a path to `base`, and returns its cost. */
static uint32_t try_step(struct aligner *aligner, unsigned parent, unsigned base,
                         unsigned penalty) {
    const struct path *path = &aligner->paths[parent];
    const struct node *node =
        graph_find(&aligner->graph, kmer_push(path->last, base, aligner->graph.k));
    uint32_t cost = path->cost + penalty;
    cost += node ? THIN_KMER / node->coverage : OFF_GRAPH + (path->off_graph ? 0 : LEAVE_GRAPH);
    aligner->steps[aligner->step_count++] = (struct step){cost, parent, base, !node};
    return cost;
}

/* Every path may take the base as called. Once those steps alone fill the beam, a substitution
 * that cannot beat the worst of them is not looked up. */
static void expand(struct aligner *aligner, call called) {
    unsigned quality = call_quality(called);
    uint32_t bound = aligner->path_count < aligner->depth ? UINT32_MAX : 0;
    aligner->step_count = 0;
    for (unsigned i = 0; i < aligner->path_count; i++) {
        uint32_t cost = try_step(aligner, i, call_base(called), 0);
        bound = MAX(bound, cost);
    }
    for (unsigned i = 0; i < aligner->path_count; i++) {
        const struct path *path = &aligner->paths[i];
        if (path->cost + quality >= bound || path->edit_count == MAX_EDITS) continue;
        for (unsigned other = 1; other < 4; other++)
            try_step(aligner, i, call_base(called) ^ other, quality);
    }
}

/* Steps survive if cheaper than `cost`, and so do the first `ties` that cost exactly that. */
struct cutoff {
    uint32_t cost, ties;
};

static struct cutoff find_cutoff(const struct aligner *aligner) {
    const struct step *end = aligner->steps + aligner->step_count;
    uint32_t least = UINT32_MAX, most = 0, histogram[COST_RANGE];
    for (const struct step *step = aligner->steps; step < end; step++) {
        least = MIN(least, step->cost);
        most = MAX(most, step->cost);
    }
    uint32_t range = MIN(most - least + 1, COST_RANGE), room = aligner->depth, level = 0;
    memset(histogram, 0, range * sizeof *histogram);
    for (const struct step *step = aligner->steps; step < end; step++)
        if (step->cost - least < range) histogram[step->cost - least]++;
    while (level + 1 < range && histogram[level] < room) room -= histogram[level++];
    return (struct cutoff){least + level, room};
}

/* Paths that end in the same k - 1 bases have the same future, so only the cheapest is kept. */
static void keep(struct aligner *aligner, const struct path *path) {
    kmer_bits mask = kmer_mask(aligner->graph.k - 1), suffix = path->last.forward & mask;
    uint64_t slots = 2 * aligner->depth, slot = hash_slot(kmer_hash(suffix), slots);
    for (; aligner->by_suffix[slot]; slot = next_slot(slot, slots)) {
        struct path *rival = &aligner->next_paths[aligner->by_suffix[slot] - 1];
        if ((rival->last.forward & mask) != suffix) continue;
        if (path->cost < rival->cost) *rival = *path;
        return;
    }
    aligner->next_paths[aligner->path_count++] = *path;
    aligner->by_suffix[slot] = aligner->path_count;
}

static void advance(struct aligner *aligner, unsigned at, call called) {
    struct cutoff cutoff = find_cutoff(aligner);
    memset(aligner->by_suffix, 0, 2 * aligner->depth * sizeof *aligner->by_suffix);
    aligner->path_count = 0;
    for (unsigned i = 0; i < aligner->step_count; i++) {
        struct step step = aligner->steps[i];
        if (step.cost > cutoff.cost || (step.cost == cutoff.cost && !cutoff.ties)) continue;
        cutoff.ties -= step.cost == cutoff.cost;
        struct path path = aligner->paths[step.parent];
        path.last = kmer_push(path.last, step.base, aligner->graph.k);
        path.cost = step.cost;
        path.off_graph = step.off_graph;
        if (step.base != call_base(called))
            path.edits[path.edit_count++] = (struct edit){at, step.base};
        keep(aligner, &path);
    }
    struct path *spent = aligner->paths;
    aligner->paths = aligner->next_paths;
    aligner->next_paths = spent;
}

struct path align(struct aligner *aligner, struct kmer anchor, struct read rest) {
    aligner->paths[0] = (struct path){.last = anchor};
    aligner->path_count = 1;
    for (unsigned at = 0; at < rest.length; at++) {
        expand(aligner, rest.calls[at]);
        advance(aligner, at, rest.calls[at]);
    }
    const struct path *best = aligner->paths;
    for (unsigned i = 1; i < aligner->path_count; i++)
        if (aligner->paths[i].cost < best->cost) best = &aligner->paths[i];
    return *best;
}
