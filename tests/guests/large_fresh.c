// Threads race to be first in each part of large new mappings.
#include "faults.h"

#define SIZE (48 * MIB)
#define STRIDE (37 * PAGE)

static long *area;

static long *word(long offset, long index) { return area + (offset + index * PAGE) / sizeof(long); }

static void mark(long index) {
    for (long at = 0; at + STRIDE <= SIZE; at += STRIDE) {
        CHECK_EQ(*word(at, index), 0);
        *word(at, index) = at + index + 1;
    }
}

static void see_marks(long index) {
    for (long at = 0; at + STRIDE <= SIZE; at += STRIDE) {
        long other = (index + 1) % THREADS;
        CHECK_EQ(*word(at, other), at + other + 1);
        CHECK_EQ(word(at, other)[1], 0);
    }
}

int main(void) {
    for (int round = 0; round < 2; round++) {
        area = MUST(mmap(NULL, SIZE, READ_WRITE, ANONYMOUS, -1, 0));
        RUN(in_parallel(mark));
        RUN(in_parallel(see_marks));

        // One page in the middle of a block changes alone.
        long *hole = word(200 * STRIDE, 0), *neighbour = word(200 * STRIDE, 1);
        OK(madvise(hole, PAGE, MADV_DONTNEED));
        OK(mprotect(neighbour, PAGE, PROT_READ));
        CHECK_EQ(*hole, 0);
        CHECK_EQ(*neighbour, 200 * STRIDE + 2);
        CHECK_EQ(attempt(STORE, (char *)neighbour), FORBIDDEN);
        OK(munmap(area, SIZE));
    }
}
