/* Scattered accesses to one large table for a given time, with every result checked.
 *
 *   scatter count|lookup|walk MEBIBYTES THREADS SECONDS uniform|repeats|zipf
 *
 * `count` makes locked additions, and `lookup` independent loads. `walk` follows links, and claims each by
 * compare-and-swap. `zipf` has exponent 1 over 2^27 keys, of which the first gets 3.7% of the draws. `repeats`
 * is a guess at a mammal's k-mers: a tenth of the draws are from `zipf`, and the rest are uniform. */
#include <math.h>
#include <string.h>
#include <sys/mman.h>

#include "parallel.h"

enum { BLOCK = 1024, CLAIM_SHIFT = 48 };
enum pattern { COUNT, LOOKUP, WALK };
enum skew { UNIFORM, REPEATS, ZIPF };

struct result {
    uint64_t accesses, made, found, wrong;
    double began, ended;
};

static struct {
    enum pattern pattern;
    enum skew skew;
    uint64_t *table, slots, threads;
    double seconds;
    pthread_barrier_t barrier;
    struct result *results;
} job;

static inline uint64_t next_key(uint64_t *state) {
    uint64_t key = mix(++*state);
    if (job.skew == UNIFORM || (job.skew == REPEATS && key % 10)) return key;
    return exp2(27 * (mix(++*state) >> 11) * 0x1p-53);
}

static inline uint64_t initial(uint64_t slot) {
    if (job.pattern == WALK) return (slot * 0x5851f42d4c957f2d + 0x14057b7ef767814f) & (job.slots - 1);
    return job.pattern == COUNT ? 1 : mix(slot + 1);
}

static void *work(void *number) {
    uint64_t me = (uintptr_t)number + 1, *table = job.table, mask = job.slots - 1;
    uint64_t first = job.slots * (me - 1) / job.threads, end = job.slots * me / job.threads;
    uint64_t state = mix(me), at = mix(state) & mask, keys[BLOCK];
    for (uint64_t slot = first; slot < end; slot++) table[slot] = initial(slot);
    pthread_barrier_wait(&job.barrier);

    struct result mine = {.began = seconds_on(CLOCK_MONOTONIC)};
    do {
        for (int i = 0; i < BLOCK; i++) keys[i] = next_key(&state);
        if (job.pattern == COUNT)
            for (int i = 0; i < BLOCK; i++) {
                uint64_t slot = mix(keys[i]) & mask;
                __atomic_fetch_add(&table[slot], 1, __ATOMIC_SEQ_CST);
                mine.made += mix(slot);
            }
        else if (job.pattern == LOOKUP)
            for (int i = 0; i < BLOCK; i++) {
                uint64_t slot = mix(keys[i]) & mask;
                mine.wrong += table[slot] != mix(slot + 1);
            }
        else
            for (int i = 0; i < BLOCK; i++) {
                uint64_t link = __atomic_load_n(&table[at], __ATOMIC_SEQ_CST);
                if (!(link >> CLAIM_SHIFT) && __sync_bool_compare_and_swap(&table[at], link, link | me << CLAIM_SHIFT))
                    mine.made += mix(at) * me, at = link;
                else
                    at = mix(keys[i]) & mask;
            }
        mine.accesses += BLOCK;
    } while ((mine.ended = seconds_on(CLOCK_MONOTONIC)) - mine.began < job.seconds);
    pthread_barrier_wait(&job.barrier);

    for (uint64_t slot = first; slot < end && job.pattern != LOOKUP; slot++) {
        uint64_t change = table[slot] - initial(slot);
        if (change) mine.found += mix(slot) * (job.pattern == COUNT ? change : change >> CLAIM_SHIFT);
    }
    job.results[me - 1] = mine;
    return NULL;
}

static int choice(const char *word, const char *first, const char *second, const char *third) {
    const char *names[] = {first, second, third};
    for (int i = 0; i < 3; i++)
        if (!strcmp(word, names[i])) return i;
    fprintf(stderr, "scatter: %s is not %s, %s or %s\n", word, first, second, third);
    exit(2);
}

int main(int argc, char **argv) {
    if (argc != 6 || atol(argv[2]) < 1 || atol(argv[3]) < 1) {
        fputs("usage: scatter count|lookup|walk MEBIBYTES THREADS SECONDS uniform|repeats|zipf\n", stderr);
        return 2;
    }
    job.pattern = choice(argv[1], "count", "lookup", "walk");
    job.slots = atol(argv[2]) << 17, job.threads = atol(argv[3]), job.seconds = atof(argv[4]);
    job.skew = choice(argv[5], "uniform", "repeats", "zipf");
    require(!(job.slots & (job.slots - 1)), "scatter: the size must be a power of two");
    job.table = mmap(NULL, job.slots * 8, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    require(job.table != MAP_FAILED, "out of memory");
    job.results = zeroed(job.threads, sizeof *job.results);
    pthread_barrier_init(&job.barrier, NULL, job.threads);
    in_parallel(job.threads, work);

    struct result all = job.results[0];
    for (struct result *it = job.results + 1; it < job.results + job.threads; it++) {
        all.accesses += it->accesses, all.made += it->made, all.found += it->found, all.wrong += it->wrong;
        all.began = fmin(all.began, it->began), all.ended = fmax(all.ended, it->ended);
    }
    int is_right = all.made == all.found && !all.wrong;
    double took = all.ended - all.began;
    printf("%.0f accesses/s over %.1f s, %s\n", all.accesses / took, took, is_right ? "right" : "WRONG");
    return !is_right;
}
