#include "options.h"

#include <getopt.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "kmer.h"

enum { MAX_THREADS = 4096, MAX_DEPTH = 1000000, MIN_K = 15 };

static const struct profile {
    const char *name;
    unsigned depth;
    bool only_overlaps;
} PROFILES[] = {{"lean", 1, false}, {"larkspur", 1000, false}, {"binning", 50, true},
                {"index", 4, true}};

static const char USAGE[] =
    "usage: standin [OPTIONS] READS.fq...       (- is standard input)\n"
    "  -o, --output FILE      contigs as FASTA (standard output)\n"
    "  -c, --corrected FILE   also the corrected reads as FASTA, in any order\n"
    "  -t, --threads N        worker threads (one for each CPU)\n"
    "  -p, --profile NAME     lean or larkspur: a preset for --depth (lean)\n"
    "                         binning: write each read's best overlaps, and no contigs\n"
    "                         index: the same in a narrow band, so that look-ups weigh more\n"
    "  -d, --depth N          alignments kept alive at each base of a read; for overlaps, the band\n"
    "  -k, --correction-k K   odd, 15 to 61 (31)\n"
    "  -K, --assembly-k K     odd, 15 to 61 (61)\n"
    "  -m, --min-count N      sightings that make a k-mer solid (3)\n"
    "  -l, --min-contig N     shortest contig to write (200)\n";

static const struct option LONG_OPTIONS[] = {
    {"output", required_argument, NULL, 'o'},
    {"corrected", required_argument, NULL, 'c'},
    {"threads", required_argument, NULL, 't'},
    {"profile", required_argument, NULL, 'p'},
    {"depth", required_argument, NULL, 'd'},
    {"correction-k", required_argument, NULL, 'k'},
    {"assembly-k", required_argument, NULL, 'K'},
    {"min-count", required_argument, NULL, 'm'},
    {"min-contig", required_argument, NULL, 'l'},
    {"help", no_argument, NULL, 'h'},
    {0},
};

static _Noreturn void usage(int status) {
    fputs(USAGE, status ? stderr : stdout);
    exit(status);
}

static unsigned number(const char *what, const char *text, unsigned least, unsigned most) {
    char *end;
    unsigned long value = strtoul(text, &end, 10);
    if (end == text || *end || value < least || value > most)
        die("%s must be from %u to %u, not '%s'", what, least, most, text);
    return value;
}

static unsigned kmer_length(const char *text) {
    unsigned k = number("k", text, MIN_K, MAX_K);
    if (k % 2 == 0) die("k must be odd, not %u", k);
    return k;
}

static struct profile profile_called(const char *name) {
    for (size_t i = 0; i < sizeof PROFILES / sizeof *PROFILES; i++)
        if (strcmp(name, PROFILES[i].name) == 0) return PROFILES[i];
    die("no profile is called '%s'", name);
}

struct options options_parse(int argc, char **argv) {
    long cpus = sysconf(_SC_NPROCESSORS_ONLN);
    struct options options = {.threads = MIN(MAX(cpus, 1), MAX_THREADS),
                              .correction_k = 31,
                              .assembly_k = MAX_K,
                              .min_count = 3,
                              .min_contig = 200};
    struct profile preset = profile_called("lean");
    for (int c; (c = getopt_long(argc, argv, "o:c:t:p:d:k:K:m:l:h", LONG_OPTIONS, NULL)) != -1;) {
        switch (c) {
        case 'o': options.output = optarg; break;
        case 'c': options.corrected = optarg; break;
        case 't': options.threads = number("threads", optarg, 1, MAX_THREADS); break;
        case 'p': preset = profile_called(optarg); break;
        case 'd': options.depth = number("depth", optarg, 1, MAX_DEPTH); break;
        case 'k': options.correction_k = kmer_length(optarg); break;
        case 'K': options.assembly_k = kmer_length(optarg); break;
        case 'm': options.min_count = number("min-count", optarg, 1, UINT8_MAX); break;
        case 'l': options.min_contig = number("min-contig", optarg, 1, UINT32_MAX); break;
        case 'h': usage(0);
        default: usage(2);
        }
    }
    if (optind == argc) usage(2);
    if (!options.depth) options.depth = preset.depth;
    options.only_overlaps = preset.only_overlaps;
    if (options.only_overlaps && options.corrected) die("that profile corrects no reads");
    options.inputs = argv + optind;
    return options;
}
