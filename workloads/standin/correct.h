/* Replaces every read, in place, by its best alignment to the graph. */
#pragma once

#include "graph.h"

void correct_reads(const struct read_set *reads, const struct graph *graph, unsigned depth);
