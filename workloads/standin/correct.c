#include "correct.h"

#include "align.h"
#include "corrected.h"
#include "pool.h"
#include "progress.h"

enum {
    REPORT_EVERY = 256,   /* reads */
    SMALLEST_SHARE = 4096 /* reads times depth: tens of milliseconds */
};

struct anchor {
    struct kmer kmer;
    unsigned end; /* just past its last base; 0 if the read has no anchor */
    unsigned trust;
};

/* The solid k-mer whose worst call is best, and so is least likely to hide an error. */
static struct anchor find_anchor(const struct graph *graph, struct read read) {
    struct anchor best = {0};
    struct kmer kmer = {0};
    for (unsigned end = 1; end <= read.length; end++) {
        kmer = kmer_push(kmer, call_base(read.calls[end - 1]), graph->k);
        if (end < graph->k) continue;
        unsigned trust = MAX_QUALITY + 1;
        for (unsigned i = end; i > end - graph->k && trust > best.trust; i--)
            trust = MIN(trust, call_quality(read.calls[i - 1]) + 1);
        if (trust > best.trust && graph_find(graph, kmer)) best = (struct anchor){kmer, end, trust};
    }
    return best;
}

static call complement_call(call c) { return make_call(complement(call_base(c)), call_quality(c)); }

static void reverse_complement(struct read read) {
    for (unsigned i = 0, j = read.length; i < j--; i++) {
        call left = read.calls[i], right = read.calls[j];
        read.calls[i] = complement_call(right);
        read.calls[j] = complement_call(left);
    }
}

static void correct_side(struct aligner *aligner, struct kmer anchor, struct read side,
                         struct tally *tally) {
    struct path path = align(aligner, anchor, side);
    for (unsigned i = 0; i < path.edit_count; i++) {
        call *wrong = &side.calls[path.edits[i].at];
        *wrong = make_call(path.edits[i].base, call_quality(*wrong));
    }
    tally->edits += path.edit_count;
    tally->cost += path.cost;
}

static void correct_read(struct aligner *aligner, const struct graph *graph, struct read read,
                         struct tally *tally) {
    struct anchor anchor = find_anchor(graph, read);
    tally->reads++;
    tally->unanchored += !anchor.end;
    if (!anchor.end) return;

    uint64_t edits_before = tally->edits;
    struct read left = {read.calls, anchor.end - graph->k};
    struct read right = {read.calls + anchor.end, read.length - anchor.end};
    correct_side(aligner, anchor.kmer, right, tally);
    reverse_complement(left);
    correct_side(aligner, kmer_flip(anchor.kmer), left, tally);
    reverse_complement(left);
    tally->corrected += tally->edits > edits_before;
}

struct correction {
    struct read_set reads;
    struct graph graph;
    unsigned depth;
};

static void correct_stretch(void *context, uint64_t begin, uint64_t end) {
    const struct correction job = *(struct correction *)context;
    struct aligner *aligner = aligner_new(&job.graph, job.depth);
    struct read_cursor cursor = reads_seek(&job.reads, begin);
    struct tally tally = {0};
    struct corrected_batch batch = {0};
    for (uint64_t i = begin; i < end; i++) {
        struct read read = reads_next(&cursor);
        correct_read(aligner, &job.graph, read, &tally);
        corrected_add(&batch, i, read);
        if (tally.reads == REPORT_EVERY || i + 1 == end) {
            corrected_write(&batch);
            progress_add(&tally);
        }
    }
    corrected_free(&batch);
    aligner_free(aligner);
}

void correct_reads(const struct read_set *reads, const struct graph *graph, unsigned depth) {
    struct correction job = {*reads, *graph, depth};
    pool_run(correct_stretch, &job, reads->count, MIN(howmany(SMALLEST_SHARE, depth), 1024));
}
