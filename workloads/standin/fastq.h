/* Parallel input of four-line FASTQ. */
#pragma once

#include "reads.h"

/* Appends the reads of a file, a pipe or, for "-", standard input. */
void fastq_load(struct read_set *reads, const char *path);
