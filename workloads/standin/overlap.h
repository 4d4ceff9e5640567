/* Aligns each read with all that share a seed with it, and writes a line for it: its number, how
 * many it overlaps, and for each of its ends the best read that goes further, with its strand and
 * score. Lines are appended under a mutex, in no particular order. */
#pragma once

#include "seeds.h"

/* An alignment may stray `band` bases from its seed's diagonal. Closes `output`. */
void overlap_reads(const struct read_set *reads, const struct seed_index *index, unsigned band,
                   int output);
