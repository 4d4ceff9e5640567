/* A multithreaded de Bruijn graph assembler for short reads: FASTQ in, FASTA out.
 *
 * Reads are corrected against a graph of short k-mers, which errors seldom break. Contigs then
 * come from a graph of long k-mers, which spans more repeats. The output is the same, byte for
 * byte, with any number of threads.
 *
 * With the profile `binning` it is an overlapper instead: see seeds.h and overlap.h. */
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

#include "contigs.h"
#include "correct.h"
#include "corrected.h"
#include "fastq.h"
#include "options.h"
#include "overlap.h"
#include "pool.h"
#include "progress.h"

static int open_output(const char *path) {
    int fd = path ? open(path, O_WRONLY | O_CREAT | O_TRUNC, 0666) : STDOUT_FILENO;
    if (fd < 0) die("%s: %s", path, strerror(errno));
    return fd;
}

static struct read_set load(char **paths) {
    struct read_set reads = {0};
    for (; *paths; paths++) fastq_load(&reads, *paths);
    if (!reads.bases) die("the input holds no reads");
    progress_phase("load");
    return reads;
}

static struct graph make_graph(const struct read_set *reads, unsigned k, unsigned min_count) {
    struct runs runs = runs_collect(reads, k);
    progress_phase("partition");
    struct graph graph = graph_build(&runs, min_count);
    runs_free(&runs);
    progress_phase("graph");
    return graph;
}

static void assemble(struct read_set *reads, const struct options *options, int output) {
    struct graph graph = make_graph(reads, options->correction_k, options->min_count);
    correct_reads(reads, &graph, options->depth);
    corrected_close();
    graph_free(&graph);
    progress_phase("correct");

    graph = make_graph(reads, options->assembly_k, options->min_count);
    struct assembly assembly = contigs_walk(&graph, options->min_contig);
    progress_phase("contigs");

    contigs_write(assembly, output);
    if (close(output)) die("cannot write the contigs: %s", strerror(errno));
    progress_phase("write");
}

static void find_overlaps(const struct read_set *reads, unsigned band, int output) {
    struct seed_bins *bins = seeds_collect(reads);
    progress_phase("bin");
    struct seed_index *index = seeds_index(bins);
    progress_phase("index");
    overlap_reads(reads, index, band, output);
    progress_phase("overlap");
}

int main(int argc, char **argv) {
    struct options options = options_parse(argc, argv);
    int output = open_output(options.output);
    if (options.corrected) corrected_open(options.corrected);
    fprintf(stderr, "standin: threads=%u depth=%u\n", options.threads, options.depth);
    progress_start();
    pool_start(options.threads);
    progress_phase("start");

    struct read_set reads = load(options.inputs);
    if (options.only_overlaps) find_overlaps(&reads, options.depth, output);
    else assemble(&reads, &options, output);
    pool_stop();
    progress_finish();
    return 0;
}
