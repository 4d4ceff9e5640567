// Ways of using a heap that an allocator can get wrong. Each checks its blocks, and prints its peak memory in KiB.
#define _GNU_SOURCE
#include <malloc.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#define CHECK(it) ((it) ? (void)0 : (fprintf(stderr, "line %d: %s\n", __LINE__, #it), exit(1)))
#define FOR(i, count) for (long i = 0; i < (long)(count); i++)
#define MIB (1L << 20)

static void together(long count, void *(*body)(void *)) {
    static pthread_t threads[4096];
    pthread_attr_t small;
    pthread_attr_init(&small);
    pthread_attr_setstacksize(&small, 256 << 10);
    FOR(i, count) CHECK(!pthread_create(&threads[i], &small, body, (void *)i));
    FOR(i, count) pthread_join(threads[i], NULL);
}

static size_t any_size(unsigned *seed, int most_bits) {
    int bits = 4 + rand_r(seed) % (most_bits - 3);
    return 8 + rand_r(seed) % (1 << (rand_r(seed) % 8 ? bits / 2 + 2 : bits));
}

static void *touched(size_t size) { return memset(malloc(size), 1, size); }

// Marks are in the first word, and every 500 bytes after it.
static size_t *mark(size_t *block, size_t size) {
    for (size_t at = 8; at < size; at += 500) ((char *)block)[at] = size | 1;
    return *block = size, block;
}

static void check_marks(size_t *block, size_t size, char mark) {
    for (size_t at = 8; at < size; at += 500) CHECK(((char *)block)[at] == mark);
}

static size_t *_Atomic slots[1000];

static void *trade(void *index) {
    static atomic_uint seeds;
    unsigned seed = seeds++;
    FOR(step, 20000) {
        size_t size = any_size(&seed, step % 64 ? 20 : 26), alignment = 1 << rand_r(&seed) % 22;
        size_t *block = atomic_exchange(&slots[rand_r(&seed) % 1000], NULL);
        int how = rand_r(&seed) % 8;
        if (block) check_marks(block, *block, *block | 1);
        if (how < 4) {
            int had_any = block != NULL;
            if (had_any && how == 0) size = *block + *block / 8 % MIB;
            block = realloc(block, size);
            if (had_any) check_marks(block, size < *block ? size : *block, *block | 1);
        } else {
            free(block);
            block = how == 4 ? memalign(alignment, size) : how == 5 ? malloc(size) : calloc(size, 1);
            CHECK((uintptr_t)block % (how == 4 ? alignment : 16) == 0);
            if (how > 5) check_marks(block, size, 0);
        }
        CHECK(malloc_usable_size(block) >= size);
        free(atomic_exchange(&slots[rand_r(&seed) % 1000], mark(block, size)));
    }
    return index;
}

static void trading(void) { FOR(round, 4) together(6, trade); }

static void *pipe_end(void *is_consumer) {
    unsigned seed = 1;
    FOR(i, 1000000) {
        size_t *_Atomic *slot = &slots[i % 1000];
        while (!*slot == !!is_consumer) sched_yield();
        if (is_consumer) free(atomic_exchange(slot, NULL));
        else *slot = touched(any_size(&seed, 18));
    }
    return NULL;
}

static void producer_and_consumer(void) { together(2, pipe_end); }

static pthread_key_t late;
static void allocate_late(void *value) { free(touched(100)), pthread_setspecific(late, value); }

static void *leave_a_block(void *index) {
    FOR(i, 100) free(touched(16 + 100 * i));
    pthread_setspecific(late, touched(40));
    return index;
}

// More threads in all than there can be heaps.
static void short_lived_threads(void) {
    pthread_key_create(&late, allocate_late);
    FOR(round, 5000) together(4, leave_a_block);
}

static pthread_barrier_t barrier;
static void *blocks[1 << 22];

static void *build_and_swap(void *index) {
    unsigned seed = (long)index;
    FOR(round, 2) {
        FOR(i, 256) blocks[(long)index * 256 + i] = touched(any_size(&seed, 10));
        pthread_barrier_wait(&barrier);
        FOR(i, 256) free(blocks[i * 4096 + (long)index]);
        pthread_barrier_wait(&barrier);
    }
    return NULL;
}

static void many_threads(void) { pthread_barrier_init(&barrier, NULL, 4096), together(4096, build_and_swap); }

// Each of 128 threads frees blocks of all the others, which only the relays can return to them.
static void *fill_and_swap(void *index) {
    FOR(round, 10) {
        FOR(i, 128) mark(blocks[(long)index * 128 + i] = malloc(33000), 33000);
        pthread_barrier_wait(&barrier);
        FOR(i, 128) check_marks(blocks[i * 128 + (long)index], 33000, (char)(33000 | 1)), free(blocks[i * 128 + (long)index]);
        pthread_barrier_wait(&barrier);
    }
    return NULL;
}

static void all_to_all(void) { pthread_barrier_init(&barrier, NULL, 128), together(128, fill_and_swap); }

static void *churn(void *index) {
    unsigned seed = (long)index;
    FOR(i, 1000000) {
        void **slot = &blocks[(long)index * 300000 + rand_r(&seed) % 300000];
        free(*slot);
        *slot = touched(any_size(&seed, 17));
    }
    return NULL;
}

static void large_heap(void) { FOR(round, 2) together(4, churn); }

static void *move_to_own_heap(void *index) {
    FOR(i, 250000) free(blocks[(long)index * 250000 + i]), blocks[(long)index * 250000 + i] = touched(500);
    return NULL;
}

static void sleeping_owner(void) {
    FOR(i, 1000000) blocks[i] = touched(500);
    together(4, move_to_own_heap);
}

static atomic_long moved, is_dozing;

// Only a `free` that helps the owner lasts through several signals.
static void doze_if_helping(int signal) {
    static long seen, times;
    (void)signal, times = seen == moved && seen > 10000 ? times + 1 : 0, seen = moved;
    if (times == 1 && !is_dozing) is_dozing = 1, usleep(500000);
}

static void *move_and_count(void *unused) {
    FOR(i, 250000) free(blocks[i]), blocks[i] = touched(500), moved++;
    return unused;
}

static void *move_later(void *index) {
    while (!is_dozing && moved < 250000) usleep(1000);
    return move_to_own_heap(index);
}

// The same, but the first thread loses its core while it helps.
static void dozing_helper(void) {
    pthread_t threads[4];
    signal(SIGUSR1, doze_if_helping);
    FOR(i, 1000000) blocks[i] = touched(500);
    FOR(i, 4) CHECK(!pthread_create(&threads[i], NULL, i ? move_later : move_and_count, (void *)i));
    while (!is_dozing && moved < 250000) usleep(20), pthread_kill(threads[0], SIGUSR1);
    FOR(i, 4) pthread_join(threads[i], NULL);
}

static void growing_vectors(void) {
    char *vectors[3] = {0};
    for (size_t size = 0; size < 200 * MIB; size += 1000 + size / 1000) FOR(i, 3) {
        vectors[i] = realloc(vectors[i], size + 1000 + size / 1000);
        CHECK(!size || vectors[i][size - 1] == i);
        memset(vectors[i] + size, i, 1000 + size / 1000);
    }
}

static void sparse_heap(void) {
    FOR(i, 240L * 1024 / 10) CHECK(mark(blocks[i] = calloc(10, MIB), 8));
    FOR(i, 240L * 1024 / 10) free(blocks[i]);
}

static void *trade_or_fork(void *index) {
    if (index) return trade(index);
    FOR(i, 40) {
        int status;
        if (!fork()) FOR(slot, 1001) slot < 1000 ? free(realloc(slots[slot], 3000)) : _exit(0);
        CHECK(wait(&status) > 0 && status == 0);
    }
    return NULL;
}

static void forking(void) { together(4, trade_or_fork); }

// The blocks' pages cannot be touched, and at first nor can their owner's records.
static void *free_blind(void *unused) {
    char *heap = (char *)((uintptr_t)blocks[0] & -(256 * MIB));
    free(touched(1));
    CHECK(!mprotect(heap, 256 * MIB, PROT_NONE));
    FOR(i, 2000) free(blocks[i]);
    CHECK(!mprotect(heap, 256 * MIB, PROT_READ | PROT_WRITE));
    return unused;
}

static void remote_frees(void) {
    FOR(i, 2000) blocks[i] = touched(i < 1900 ? 100 : i < 1995 ? 5000 : 100000);
    together(1, free_blind);
}

static void *keep_a_block(void *unused) {
    static long count;
    blocks[count] = touched(40);
    FOR(i, count) CHECK((uintptr_t)blocks[i] / 4096 != (uintptr_t)blocks[count] / 4096);
    return count++, unused;
}

static void successive_threads(void) { FOR(i, 50) together(1, keep_a_block); }

// Every byte that a block may use has the mark of its slot.
static char *fill(char *block, long slot) { return memset(block, slot | 1, malloc_usable_size(block)); }

static void check_fill(char *block, size_t size, char mark) { FOR(at, size) CHECK(block[at] == mark); }

#define TASKS 20000
static const size_t task_sizes[] = {72, 16, 32};
static char *task_blocks[TASKS][3];

static void finish_task(long task, long part) {
    char *block = task_blocks[task][part];
    check_fill(block, malloc_usable_size(block), 6 * task + 2 * part + 1);
    if (task % 16 == 0) check_fill(block = realloc(block, 200), task_sizes[part], 6 * task + 2 * part + 1);
    free(block);
}

static void *run_tasks(void *index) {
    for (long task = (long)index; task < TASKS; task += 4) FOR(part, 2) finish_task(task, part);
    return NULL;
}

static void *join_pool(void *index) {
    free(touched(8));
    pthread_barrier_wait(&barrier);
    return index;
}

// A parent makes three blocks for each task. Its workers free two, and it frees the third.
static void handing_out(void) {
    pthread_barrier_init(&barrier, NULL, 8);
    together(8, join_pool);
    FOR(round, 20) {
        long close = 0;
        FOR(task, TASKS) {
            char **blocks = task_blocks[task];
            FOR(part, 3) blocks[part] = fill(malloc(task_sizes[part]), 6 * task + 2 * part + 1);
            close += labs(blocks[1] - blocks[0]) < 256 && labs(blocks[2] - blocks[0]) < 256;
        }
        CHECK(round > 0 || close > TASKS / 2);
        together(4, run_tasks);
        FOR(task, TASKS) finish_task(task, 2);
    }
}

static char *_Atomic survivors[20000];

// Makes many blocks of about one size. A few survive it, in the place of other threads' and other sizes.
static void *sift(void *index) {
    static atomic_uint seeds;
    unsigned seed = seeds++;
    FOR(phase, 12) {
        size_t least = 1 + rand_r(&seed) % (32 << rand_r(&seed) % 11), count = 8 * MIB / (least + 64);
        char **made = malloc(count * sizeof *made);
        FOR(i, count) {
            size_t size = least + rand_r(&seed) % 40, alignment = i % 64 ? 16 : 16 << rand_r(&seed) % 9;
            made[i] = i % 2 ? calloc(size, 1) : memalign(alignment, size);
            CHECK((uintptr_t)made[i] % alignment == 0 && malloc_usable_size(made[i]) >= size);
            if (i % 2) check_fill(made[i], size, 0);
            fill(made[i], i);
        }
        FOR(i, count) {
            char *block = made[i];
            check_fill(block, malloc_usable_size(block), i | 1);
            if (rand_r(&seed) % 10 == 0) {
                long slot = rand_r(&seed) % 20000;
                if (!(block = atomic_exchange(&survivors[slot], fill(block, slot)))) continue;
                size_t had = malloc_usable_size(block), size = 1 + rand_r(&seed) % (2 * had);
                check_fill(block, had, slot | 1);
                if (i % 2) check_fill(block = realloc(block, size), size < had ? size : had, slot | 1);
            }
            free(block);
        }
        free(made);
    }
    return index;
}

static void sifting(void) { FOR(round, 3) together(3, sift); }

// Each phase makes 50 MiB of one size, and keeps one block in twenty.
static void phases(void) {
    FOR(phase, 10) {
        size_t size = 40 + 24 * phase, count = 50 * MIB / size;
        void **made = malloc(count * sizeof *made);
        FOR(i, count) made[i] = touched(size);
        FOR(i, count) if (random() % 20) free(made[i]);
        free(made);
    }
}

static void double_free(void) {
    void *volatile block = malloc(100);
    free(block), free(block);
}

static void *allocate_when_deep(void *unused) {
    volatile char used[4096];
    used[0] = 1;
    free(realloc(malloc(used[0]), MIB));
    return unused;
}

static void smallest_stack(void) {
    pthread_attr_t smallest;
    pthread_t thread;
    CHECK(!pthread_attr_init(&smallest) && !pthread_attr_setstacksize(&smallest, 16 << 10));
    CHECK(!pthread_create(&thread, &smallest, allocate_when_deep, NULL) && !pthread_join(thread, NULL));
}

int main(int argc, char **argv) {
#define PATTERN(name) if (argc > 1 && !strcmp(argv[1], #name)) name(), argc = 0
    PATTERN(trading);
    PATTERN(producer_and_consumer);
    PATTERN(short_lived_threads);
    PATTERN(many_threads);
    PATTERN(all_to_all);
    PATTERN(large_heap);
    PATTERN(sleeping_owner);
    PATTERN(dozing_helper);
    PATTERN(growing_vectors);
    PATTERN(sparse_heap);
    PATTERN(forking);
    PATTERN(remote_frees);
    PATTERN(successive_threads);
    PATTERN(handing_out);
    PATTERN(sifting);
    PATTERN(phases);
    PATTERN(smallest_stack);
    PATTERN(double_free);
    struct rusage usage;
    CHECK(!argc && !getrusage(RUSAGE_SELF, &usage));
    printf("%ld\n", usage.ru_maxrss);
}
