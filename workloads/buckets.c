/* Counts keys in one large hash table, in the ways that real programs do. The counts are checked.
 *
 *   buckets probing|mutexes|spinlocks|stripes MEBIBYTES THREADS SECONDS
 *
 * `probing` claims a slot by compare-and-swap. `mutexes` and `spinlocks` have a lock in each bucket, and `stripes`
 * has 65,536 mutexes beside the table. The table starts untouched. */
#include <string.h>

#include "parallel.h"

enum { BLOCK = 256, STRIPES = 1 << 16 };

struct entry {
    uint64_t key, count;
};
/* It holds the sum of its keys. Many lie in two lines of the cache. */
struct bucket {
    union {
        pthread_mutex_t mutex;
        int is_locked;
    };
    struct entry entry;
};

static struct {
    void (*add)(uint64_t key);
    uint64_t (*sum)(uint64_t slot);
    void *table;
    uint64_t slots, threads, added, made, found;
    double seconds, began, ended;
    pthread_barrier_t barrier;
} job;
static pthread_mutex_t stripes[STRIPES];

static void add_by_probing(uint64_t key) {
    for (uint64_t slot = key % job.slots;; slot = (slot + 1) % job.slots) {
        struct entry *entry = (struct entry *)job.table + slot;
        uint64_t old = __atomic_load_n(&entry->key, __ATOMIC_ACQUIRE);
        if (!old) old = __sync_val_compare_and_swap(&entry->key, 0, key);
        if (old && old != key) continue;
        __atomic_fetch_add(&entry->count, 1, __ATOMIC_RELAXED);
        return;
    }
}

static uint64_t sum_entry(uint64_t slot) {
    struct entry *entry = (struct entry *)job.table + slot;
    return entry->key * entry->count;
}

static struct bucket *bucket_of(uint64_t key) { return (struct bucket *)job.table + key % job.slots; }

static void add_under(pthread_mutex_t *mutex, uint64_t key) {
    pthread_mutex_lock(mutex);
    bucket_of(key)->entry.key += key, bucket_of(key)->entry.count++;
    pthread_mutex_unlock(mutex);
}

static void add_under_mutex(uint64_t key) { add_under(&bucket_of(key)->mutex, key); }

static void add_under_stripe(uint64_t key) { add_under(&stripes[key % job.slots % STRIPES], key); }

static void add_under_spinlock(uint64_t key) {
    struct bucket *bucket = bucket_of(key);
    while (__atomic_exchange_n(&bucket->is_locked, 1, __ATOMIC_ACQUIRE)) __builtin_ia32_pause();
    bucket->entry.key += key, bucket->entry.count++;
    __atomic_store_n(&bucket->is_locked, 0, __ATOMIC_RELEASE);
}

static uint64_t sum_bucket(uint64_t slot) { return bucket_of(slot)->entry.key; }

static void *work(void *number) {
    uint64_t me = (uintptr_t)number, state = mix(me + 1), added = 0, made = 0, found = 0;
    if (pthread_barrier_wait(&job.barrier)) job.began = seconds_on(CLOCK_MONOTONIC);
    for (double end = seconds_on(CLOCK_MONOTONIC) + job.seconds; seconds_on(CLOCK_MONOTONIC) < end; added += BLOCK)
        for (int i = 0; i < BLOCK; i++) {
            uint64_t key = mix(1 + mix(++state) % (job.slots / 2)) | 1ull << 63;
            job.add(key);
            made += key;
        }
    if (pthread_barrier_wait(&job.barrier)) job.ended = seconds_on(CLOCK_MONOTONIC);
    for (uint64_t slot = job.slots * me / job.threads; slot < job.slots * (me + 1) / job.threads; slot++) found += job.sum(slot);
    __sync_fetch_and_add(&job.added, added), __sync_fetch_and_add(&job.made, made), __sync_fetch_and_add(&job.found, found);
    return NULL;
}

int main(int argc, char **argv) {
    static const struct {
        const char *name;
        void (*add)(uint64_t);
        uint64_t (*sum)(uint64_t);
        size_t size;
    } ways[] = {
        {"probing", add_by_probing, sum_entry, sizeof(struct entry)},
        {"mutexes", add_under_mutex, sum_bucket, sizeof(struct bucket)},
        {"spinlocks", add_under_spinlock, sum_bucket, sizeof(struct bucket)},
        {"stripes", add_under_stripe, sum_bucket, sizeof(struct bucket)},
    };
    size_t way = 0, count = sizeof ways / sizeof *ways;
    while (argc == 5 && way < count && strcmp(argv[1], ways[way].name)) way++;
    if (argc != 5 || way == count) {
        fputs("usage: buckets probing|mutexes|spinlocks|stripes MEBIBYTES THREADS SECONDS\n", stderr);
        return 2;
    }
    job.add = ways[way].add, job.sum = ways[way].sum, job.slots = (atol(argv[2]) << 20) / ways[way].size;
    job.threads = atol(argv[3]), job.seconds = atof(argv[4]);
    job.table = zeroed(job.slots, ways[way].size);
    pthread_barrier_init(&job.barrier, NULL, job.threads);
    in_parallel(job.threads, work);
    double seconds = job.ended - job.began;
    printf("%.0f accesses/s over %.1f s, %s\n", job.added / seconds, seconds, job.made == job.found ? "right" : "WRONG");
    return job.made != job.found;
}
