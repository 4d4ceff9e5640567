/* The command line. */
#pragma once

#include "base.h"

struct options {
    unsigned threads, depth;
    unsigned correction_k, assembly_k;
    unsigned min_count, min_contig;
    bool only_overlaps;
    const char *output;    /* NULL for standard output */
    const char *corrected; /* NULL if the corrected reads are not wanted */
    char **inputs;         /* ends with NULL */
};

/* Exits with the usage text if the arguments make no sense. */
struct options options_parse(int argc, char **argv);
