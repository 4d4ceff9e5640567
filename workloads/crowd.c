// Times what a crowd of threads does to one piece of memory, and checks all that they read.
//
//   crowd write THREADS ROUNDS     all read a page, and then the main thread writes it
//   crowd table THREADS ROUNDS MB  all read a table that the main thread has written
//   crowd barrier THREADS ROUNDS   all meet at a pthread barrier, over and over
//
// It prints medians in microseconds: of the write, and from its end until the last thread has been
// woken and has read. With `--placement spread` and THREADS + 1 nodes, each thread has its own node.

#include <errno.h>
#include <error.h>
#include <limits.h>
#include <linux/futex.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

// Further apart than any read-ahead reaches.
#define APART (1 << 20)
// These open the connections, and are not timed.
#define WARM_UP_ROUNDS 2
// Long enough for the readers to fall asleep, so that the store is timed alone.
#define QUIET_US 50000

static unsigned threads, rounds;
static size_t words;
static volatile uint64_t *table;
static atomic_uint *published, *arrived, *all_arrived;
static pthread_barrier_t *barrier;

static void *map_apart(size_t bytes) {
    char *start = mmap(0, bytes + APART, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (start == MAP_FAILED) error(2, errno, "mmap");
    return start;
}

static double now_us(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

static int by_value(const void *a, const void *b) {
    return (*(const double *)a > *(const double *)b) - (*(const double *)a < *(const double *)b);
}

static double median(double *times) {
    unsigned count = rounds - WARM_UP_ROUNDS;
    qsort(times + WARM_UP_ROUNDS, count, sizeof *times, by_value);
    return times[WARM_UP_ROUNDS + count / 2];
}

static void publish(atomic_uint *word, unsigned value) {
    *word = value;
    syscall(SYS_futex, word, FUTEX_WAKE_PRIVATE, INT_MAX, 0, 0, 0);
}

static void await(atomic_uint *word, unsigned value) {
    for (unsigned seen; (seen = *word) < value;)
        syscall(SYS_futex, word, FUTEX_WAIT_PRIVATE, seen, 0, 0, 0);
}

static uint64_t value(unsigned round, size_t index) {
    return (round + 1) * 0x9e3779b97f4a7c15 + index;
}

// Returns when it had read the table in each round.
static void *read_rounds(void *unused) {
    double *times = map_apart(rounds * sizeof *times);
    for (unsigned round = 0; round < rounds; round++) {
        await(published, round + 1);
        for (size_t index = 0; index < words; index += 64)
            if (table[index] != value(round, index)) error(1, 0, "a stale read in round %u", round);
        times[round] = now_us();
        if (++*arrived == threads * (round + 1)) publish(all_arrived, round + 1);
    }
    (void)unused;
    return times;
}

static void write_rounds(double *times, double *ends) {
    for (unsigned round = 0; round < rounds; round++) {
        usleep(QUIET_US);
        double start = now_us();
        for (size_t index = 0; index < words; index++) table[index] = value(round, index);
        ends[round] = now_us();
        times[round] = ends[round] - start;
        publish(published, round + 1);
        await(all_arrived, round + 1);
    }
}

// Returns how long each round took. The count shares the barrier's page, so it moves nothing more.
static void *meet(void *unused) {
    double *times = map_apart(rounds * sizeof *times), last = now_us();
    atomic_uint *count = (atomic_uint *)(barrier + 1);
    for (unsigned round = 0; round < rounds; round++) {
        unsigned before = (*count)++;
        if (before / threads != round) error(1, 0, "a thread left round %u early", round - 1);
        pthread_barrier_wait(barrier);
        times[round] = now_us() - last;
        last += times[round];
    }
    (void)unused;
    return times;
}

int main(int argc, char **argv) {
    const char *mode = argc > 1 ? argv[1] : "";
    int is_table = !strcmp(mode, "table"), is_barrier = !strcmp(mode, "barrier");
    if (argc != 4 + is_table || !(is_table || is_barrier || !strcmp(mode, "write")))
        error(2, 0, "usage: crowd write|table|barrier THREADS ROUNDS [MB]");
    threads = atoi(argv[2]);
    rounds = atoi(argv[3]) + WARM_UP_ROUNDS;
    words = (is_table ? atoi(argv[4]) * 1000000ul : 4096) / sizeof *table;
    if (threads < 1 || rounds <= WARM_UP_ROUNDS) error(2, 0, "nothing to time");

    table = map_apart(words * sizeof *table);
    published = map_apart(4), arrived = map_apart(4), all_arrived = map_apart(4);
    barrier = map_apart(4096);
    pthread_barrier_init(barrier, 0, threads);

    pthread_t *crowd = map_apart(threads * sizeof *crowd);
    double *writes = map_apart(rounds * sizeof *writes), *written = map_apart(rounds * sizeof *written);
    for (unsigned index = 0; index < threads; index++)
        if ((errno = pthread_create(&crowd[index], 0, is_barrier ? meet : read_rounds, 0)))
            error(2, errno, "pthread_create");
    if (!is_barrier) write_rounds(writes, written);

    double *times = 0, *all_read = map_apart(rounds * sizeof *all_read);
    for (unsigned index = 0; index < threads; index++) {
        pthread_join(crowd[index], (void **)&times);
        for (unsigned round = 0; round < rounds; round++)
            if (times[round] - written[round] > all_read[round])
                all_read[round] = times[round] - written[round];
    }
    if (is_barrier) printf("barrier_us %.0f\n", median(times));
    else printf("write_us %.0f all_read_us %.0f\n", median(writes), median(all_read));
}
