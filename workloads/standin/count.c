#include "count.h"

#include <string.h>

#include "pool.h"
#include "progress.h"

enum {
    PARTITION_BASES = 1 << 17, /* a partition's counting table should fit a core's cache */
    MIN_PARTITIONS = 64,
    MAX_PARTITIONS = 8192, /* more would leave each run's slices too short to stream */
    MIN_RUN_BASES = 1 << 17,
};

static sighting sight(struct kmer kmer, unsigned forward_next, unsigned reverse_next) {
    if (kmer_is_canonical(kmer)) return kmer.forward << 6 | reverse_next << 3 | forward_next;
    return kmer.reverse << 6 | forward_next << 3 | reverse_next;
}

/* Advances the cursor of each k-mer's partition, first storing the sighting there if `out`. */
static void scan_read(struct read read, unsigned k, uint64_t partitions, uint64_t *cursors,
                      sighting *out) {
    struct kmer kmer = {0};
    for (unsigned i = 0; i < read.length; i++) {
        kmer = kmer_push(kmer, call_base(read.calls[i]), k);
        if (i + 1 < k) continue;
        uint64_t at = cursors[kmer_hash(kmer_canonical(kmer)) & (partitions - 1)]++;
        if (!out) continue;
        unsigned after = i + 1 < read.length ? call_base(read.calls[i + 1]) : NO_BASE;
        unsigned before = i >= k ? complement(call_base(read.calls[i - k])) : NO_BASE;
        out[at] = sight(kmer, after, before);
    }
}

static void scan_stretch(const struct runs *runs, uint64_t run, uint64_t *cursors, sighting *out) {
    uint64_t begin = runs->reads->count * run / runs->count;
    uint64_t end = runs->reads->count * (run + 1) / runs->count;
    struct read_cursor cursor = reads_seek(runs->reads, begin);
    for (uint64_t i = begin; i < end; i++)
        scan_read(reads_next(&cursor), runs->k, runs->partitions, cursors, out);
}

/* Scans twice, first for sizes, so that a run takes exactly the memory it needs. */
static void make_runs(void *context, uint64_t begin, uint64_t end) {
    const struct runs runs = *(struct runs *)context;
    uint64_t cursors[MAX_PARTITIONS];
    for (uint64_t run = begin; run < end; run++) {
        uint64_t *starts = heap_zeroed(runs.partitions + 1, sizeof *starts);
        scan_stretch(&runs, run, starts + 1, NULL);
        for (uint64_t p = 0; p < runs.partitions; p++) starts[p + 1] += starts[p];

        uint64_t total = starts[runs.partitions];
        sighting *sightings = heap_alloc(total * sizeof *sightings);
        memcpy(cursors, starts, runs.partitions * sizeof *starts);
        scan_stretch(&runs, run, cursors, sightings);
        runs.each[run] = (struct run){starts, sightings};
        progress_add(&(struct tally){.kmers = total});
    }
}

struct runs runs_collect(const struct read_set *reads, unsigned k) {
    struct runs runs = {.reads = reads, .k = k, .partitions = MIN_PARTITIONS};
    while (runs.partitions < MIN(reads->bases / PARTITION_BASES, MAX_PARTITIONS))
        runs.partitions *= 2;
    runs.count = MIN(howmany(reads->bases, MIN_RUN_BASES), 2 * pool_threads());
    runs.each = heap_zeroed(runs.count, sizeof *runs.each);
    pool_run(make_runs, &runs, runs.count, 1);
    return runs;
}

static void free_runs(void *context, uint64_t begin, uint64_t end) {
    struct run *each = context;
    for (uint64_t run = begin; run < end; run++) {
        heap_free(each[run].starts);
        heap_free(each[run].sightings);
    }
}

void runs_free(struct runs *runs) {
    pool_run(free_runs, runs->each, runs->count, 1);
    heap_free(runs->each);
}
