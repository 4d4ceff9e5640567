#include "reads.h"

void reads_append(struct read_set *reads, struct read_block block) {
    if (!block.count) return;
    reads->blocks =
        heap_reserve(reads->blocks, &reads->block_capacity, reads->block_count + 1, sizeof block);
    block.first = reads->count;
    reads->blocks[reads->block_count++] = block;
    reads->count += block.count;
    reads->bases += block.bases;
}

struct read_cursor reads_seek(const struct read_set *reads, uint64_t number) {
    size_t low = 0, high = reads->block_count;
    while (high - low > 1) {
        size_t middle = low + (high - low) / 2;
        if (reads->blocks[middle].first <= number) low = middle;
        else high = middle;
    }
    return (struct read_cursor){&reads->blocks[low], number - reads->blocks[low].first};
}

struct read reads_next(struct read_cursor *cursor) {
    if (cursor->index == cursor->block->count) *cursor = (struct read_cursor){cursor->block + 1, 0};
    const uint32_t *start = &cursor->block->starts[cursor->index++];
    return (struct read){cursor->block->calls + start[0], start[1] - start[0]};
}
