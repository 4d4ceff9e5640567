/* Writes corrected reads to one FASTA file, as aligners and correctors commonly do: each thread
 * formats a batch by itself, and appends it under a mutex. Records are in no particular order. */
#pragma once

#include "reads.h"

struct corrected_batch {
    char *text;
    size_t length, capacity;
};

/* Without this, the other functions do nothing. */
void corrected_open(const char *path);
void corrected_close(void);

void corrected_add(struct corrected_batch *batch, uint64_t number, struct read read);

/* Appends the batch to the file, and empties it. */
void corrected_write(struct corrected_batch *batch);
void corrected_free(struct corrected_batch *batch);
