#include "overlap.h"

#include <errno.h>
#include <inttypes.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "pool.h"
#include "progress.h"

enum { SEED_EVERY = 8, BATCH_READS = 64, MAX_LINE = 128 };
enum { MATCH = 1, MISMATCH = 2, GAP_OPEN = 4, GAP_EXTEND = 1, LEAST_SCORE = 40 };

/* Turned if need be, the other read starts at base `offset` of this one. */
struct hit {
    uint64_t read;
    int32_t is_reverse, offset;
};

struct hits {
    struct hit *each;
    size_t count, capacity;
};

struct overlapping {
    struct read_set reads;
    const struct seed_index *index;
    int band;
    FILE *file;
    pthread_mutex_t *lock;
};

static int compare_hits(const void *left, const void *right) {
    const struct hit *a = left, *b = right;
    if (a->read != b->read) return a->read < b->read ? -1 : 1;
    return a->is_reverse != b->is_reverse ? a->is_reverse - b->is_reverse : a->offset - b->offset;
}

/* Sorted. Until the other read's length is known, a reverse hit's offset is that of its far end. */
static void find_hits(const struct seed_index *index, uint64_t number, struct read read,
                      struct hits *hits) {
    struct kmer kmer = {0};
    hits->count = 0;
    for (int end = 1; end <= (int)read.length; end++) {
        kmer = kmer_push(kmer, call_base(read.calls[end - 1]), SEED_K);
        if (end < SEED_K || (end - SEED_K) % SEED_EVERY) continue;
        struct places places = seeds_find(index, kmer);
        size_t needed = hits->count + places.count;
        hits->each = heap_reserve(hits->each, &hits->capacity, needed, sizeof *hits->each);
        for (uint32_t i = 0; i < places.count; i++) {
            struct place place = places.each[i];
            bool is_reverse = place.is_reverse == kmer_is_canonical(kmer);
            int offset = is_reverse ? end + (int)place.end - SEED_K : end - (int)place.end;
            if (place.read != number)
                hits->each[hits->count++] = (struct hit){place.read, is_reverse, offset};
        }
    }
    if (hits->count) qsort(hits->each, hits->count, sizeof *hits->each, compare_hits);
}

/* The best local alignment, with affine gaps. */
static int score(struct read read, const uint8_t *other, int length, int offset, int band) {
    int above[MAX_READ + 1], gap_above[MAX_READ + 1], best = 0;
    memset(above, 0, (length + 1) * sizeof *above);
    memset(gap_above, 0, (length + 1) * sizeof *gap_above);
    for (int i = 1; i <= (int)read.length; i++) {
        int first = MAX(1, i - offset - band), last = MIN(length, i - offset + band);
        if (first > last) continue;
        unsigned base = call_base(read.calls[i - 1]);
        int diagonal = above[first - 1], left = 0, gap_left = 0;
        for (int j = first; j <= last; j++) {
            gap_left = MAX(gap_left - GAP_EXTEND, left - GAP_OPEN);
            gap_above[j] = MAX(gap_above[j] - GAP_EXTEND, above[j] - GAP_OPEN);
            left = diagonal + (other[j - 1] == base ? MATCH : -MISMATCH);
            left = MAX(MAX(left, 0), MAX(gap_left, gap_above[j]));
            diagonal = above[j];
            above[j] = left;
            best = MAX(best, left);
        }
    }
    return best;
}

struct neighbour {
    struct hit hit;
    int score;
};

static char *describe(char *text, struct neighbour best) {
    if (!best.score) return stpcpy(text, "\t*");
    char strand = best.hit.is_reverse ? '-' : '+';
    return text + sprintf(text, "\t%" PRIu64 "%c%d", best.hit.read, strand, best.score);
}

/* Returns the end of the read's line. */
static char *overlap_read(const struct overlapping *job, uint64_t number, struct read read,
                          struct hits *hits, char *text, struct tally *tally) {
    struct neighbour before = {0}, after = {0};
    unsigned overlaps = 0;
    find_hits(job->index, number, read, hits);
    for (size_t first = 0, end = 0; first < hits->count; first = end) {
        while (end < hits->count && hits->each[end].read == hits->each[first].read) end++;
        struct hit hit = hits->each[(first + end) / 2];
        struct read_cursor cursor = reads_seek(&job->reads, hit.read);
        struct read other = reads_next(&cursor);
        uint8_t bases[MAX_READ];
        for (unsigned i = 0; i < other.length; i++)
            bases[i] = hit.is_reverse ? complement(call_base(other.calls[other.length - 1 - i]))
                                      : call_base(other.calls[i]);
        if (hit.is_reverse) hit.offset -= other.length;

        struct neighbour found = {hit, score(read, bases, other.length, hit.offset, job->band)};
        if (found.score < LEAST_SCORE) continue;
        overlaps++;
        if (hit.offset < 0 && found.score > before.score) before = found;
        if (hit.offset + (int)other.length > (int)read.length && found.score > after.score)
            after = found;
    }
    tally->reads++;
    tally->overlaps += overlaps;
    text += sprintf(text, "%" PRIu64 "\t%u", number, overlaps);
    return stpcpy(describe(describe(text, before), after), "\n");
}

static void overlap_stretch(void *context, uint64_t begin, uint64_t end) {
    const struct overlapping job = *(struct overlapping *)context;
    struct read_cursor cursor = reads_seek(&job.reads, begin);
    struct hits hits = {0};
    struct tally tally = {0};
    char text[BATCH_READS * MAX_LINE], *text_end = text;
    for (uint64_t number = begin; number < end; number++) {
        text_end = overlap_read(&job, number, reads_next(&cursor), &hits, text_end, &tally);
        if (tally.reads % BATCH_READS && number + 1 < end) continue;
        pthread_mutex_lock(job.lock);
        if (!fwrite(text, text_end - text, 1, job.file))
            die("cannot write the overlaps: %s", strerror(errno));
        pthread_mutex_unlock(job.lock);
        text_end = text;
    }
    progress_add(&tally);
    heap_free(hits.each);
}

void overlap_reads(const struct read_set *reads, const struct seed_index *index, unsigned band,
                   int output) {
    pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
    struct overlapping job = {*reads, index, band, fdopen(output, "w"), &lock};
    if (!job.file) die("cannot write the overlaps: %s", strerror(errno));
    pool_run(overlap_stretch, &job, reads->count, BATCH_READS);
    if (fclose(job.file)) die("cannot write the overlaps: %s", strerror(errno));
}
