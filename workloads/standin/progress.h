/* Counters that every thread adds to as it works, and the log of phases on stderr. */
#pragma once

#include "base.h"

struct tally {
    uint64_t reads, bases, kmers, distinct, solid, unanchored, corrected, edits, cost, contigs;
    uint64_t overlaps;
};

/* Adds to the current phase's totals, and clears `part`. */
void progress_add(struct tally *part);

void progress_start(void);

/* Logs the phase that has just ended, and starts the next. */
void progress_phase(const char *name);

/* Logs the total time and the peak heap. */
void progress_finish(void);
