/* Random updates of one large table, for which the program asks for huge pages.
 *
 *   table THREADS MEBIBYTES MILLIONS_OF_UPDATES
 *
 * The sum of the table is checked. The time of each tenth of the updates goes to standard error. */
#include <stdatomic.h>
#include <sys/mman.h>

#include "parallel.h"

enum { ROUNDS = 10 };

static struct {
    uint64_t threads, slots, updates_each, round;
    _Atomic uint64_t *table;
} job;

static _Atomic uint64_t added, found;

static void *update(void *number) {
    uint64_t first = (job.round * job.threads + (uintptr_t)number) * job.updates_each, sum = 0;
    for (uint64_t i = first; i < first + job.updates_each; i++) {
        uint64_t slot = (unsigned __int128)mix(i) * job.slots >> 64;
        atomic_fetch_add_explicit(&job.table[slot], 1, memory_order_relaxed);
        sum += mix(slot);
    }
    added += sum;
    return NULL;
}

static void *add_up(void *number) {
    uint64_t me = (uintptr_t)number, sum = 0;
    for (uint64_t slot = job.slots * me / job.threads, end = job.slots * (me + 1) / job.threads; slot < end; slot++)
        sum += job.table[slot] * mix(slot);
    found += sum;
    return NULL;
}

int main(int argc, char **argv) {
    if (argc != 4 || atoi(argv[1]) < 1 || atoi(argv[2]) < 1 || atoi(argv[3]) < 1) {
        fputs("usage: table THREADS MEBIBYTES MILLIONS_OF_UPDATES\n", stderr);
        return 2;
    }
    size_t bytes = atol(argv[2]) << 20;
    job.threads = atoi(argv[1]), job.slots = bytes / sizeof *job.table;
    job.updates_each = atol(argv[3]) * 1000000 / ROUNDS / job.threads;
    job.table = mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    require(job.table != MAP_FAILED, "out of memory");
    madvise(job.table, bytes, MADV_HUGEPAGE);

    for (; job.round < ROUNDS; job.round++) fprintf(stderr, "%.2f ", in_parallel(job.threads, update));
    fputs("s\n", stderr);
    in_parallel(job.threads, add_up);
    require(found == added, "table: it does not hold what was added");
    printf("digest %016lx\n", found);
}
