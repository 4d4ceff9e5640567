// A terabyte of address space costs only the pages that are touched.
#include "faults.h"

#define SIZE (1L << 40)
#define SPOTS 60

static char *area;

static char *spot(long number) { return area + number * (SIZE / 64 + PAGE); }

static void commit_spots(long index) {
    for (long i = index; i < SPOTS; i += THREADS) {
        OK(mprotect(spot(i), 64 * MIB, READ_WRITE));
        spot(i)[i * MIB] = i + 1;
    }
}

static void see_spots(long index) {
    for (long i = 0; i < SPOTS; i++) CHECK_EQ(spot(i)[i * MIB], i + 1);
    CHECK_EQ(spot(index)[63 * MIB], 0);
    CHECK_EQ(attempt(LOAD, spot(index) + 64 * MIB), FORBIDDEN);
}

static void see_zeroes(long index) {
    for (long i = index; i < SPOTS; i += THREADS) CHECK_EQ(spot(i)[i * MIB], 0);
}

int main(void) {
    area = MUST(mmap(NULL, SIZE, PROT_NONE, ANONYMOUS | MAP_NORESERVE, -1, 0));
    RUN(in_parallel(commit_spots));
    RUN(in_parallel(see_spots));
    OK(madvise(area, SIZE, MADV_DONTNEED));
    RUN(in_parallel(see_zeroes));
    OK(munmap(area, SIZE));
}
