/* All reads, in memory, in the blocks in which they were parsed. */
#pragma once

#include "base.h"

enum { MAX_READ = 1000, MAX_QUALITY = 63 };

/* A base call: the base in the low two bits, its Phred quality above. */
typedef uint8_t call;

static inline call make_call(unsigned base, unsigned quality) { return quality << 2 | base; }
static inline unsigned call_base(call c) { return c & 3; }
static inline unsigned call_quality(call c) { return c >> 2; }

struct read {
    call *calls;
    unsigned length;
};

struct read_block {
    uint64_t first; /* the number of its first read in the whole set */
    uint32_t count, bases;
    uint32_t *starts; /* count + 1 offsets into calls */
    call *calls;
};

struct read_set {
    struct read_block *blocks;
    size_t block_count, block_capacity;
    uint64_t count, bases;
};

struct read_cursor {
    const struct read_block *block;
    uint32_t index;
};

void reads_append(struct read_set *reads, struct read_block block);

/* Points at read `number`, which must exist. */
struct read_cursor reads_seek(const struct read_set *reads, uint64_t number);

/* Returns the read at the cursor, which must exist, and steps past it. */
struct read reads_next(struct read_cursor *cursor);
