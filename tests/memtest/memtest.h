/* A random memory tester: an ordinary pthreads program in which every value read is checked.
 * It is correct on x86-TSO, so any violation that it reports is a fault of whatever provides its
 * memory. */
#pragma once
#define _GNU_SOURCE

#include <pthread.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#define COUNT(array) (sizeof(array) / sizeof *(array))
#define ALONE __attribute__((aligned(PAGE)))
/* Plain moves that the compiler may not reorder. Nothing here fences, since a fence could hide a
 * fault. */
#define LOAD(place) __atomic_load_n(&(place), __ATOMIC_ACQUIRE)
#define STORE(place, value) __atomic_store_n(&(place), value, __ATOMIC_RELEASE)

enum {
    PAGE = 4096,
    EXTENT = 64 * PAGE, /* pages may travel together within one of these */
    MAX_THREADS = 64,
    MAX_LENGTH = 2 * PAGE, /* of a cell or baton; even the smallest pipe holds this much */
    PLOT_PAGES = 3,

    SITES = 32,
    CELLS_PER_SITE = 12,
    COUNTERS_PER_SITE = 3,
    PLOTS_PER_SITE = 2,
    CELLS = SITES * CELLS_PER_SITE,
    COUNTERS = SITES * COUNTERS_PER_SITE,
};

/* Bytes whose whole content follows from an id and a version. */
struct span {
    uint8_t *start;
    size_t length;
    uint64_t id;
};

/* A span that one thread writes while all others read it, without locks. */
struct cell {
    struct span span;
    int owner;
};

/* A span that any thread may write while it holds the lock. */
struct baton {
    struct span span;
    struct baton_state {
        pthread_mutex_t lock;
        uint64_t version;
    } * state;
};

/* A word that all threads change with locked instructions. */
enum counter_kind { ADDED, SWAPPED, ADDED_WIDE };
struct counter {
    uint8_t *start;
    enum counter_kind kind;
};

/* Pages that are mapped, protected, dropped and moved between two addresses, by whoever holds the
 * lock. */
struct plot {
    pthread_mutex_t lock;
    uint8_t *here, *vacant;
    int pages, protection;
    uint64_t stamps[PLOT_PAGES]; /* what each page holds; 0 if it should be zeroes */
};

/* All that lies round one page boundary. layout.c draws it. */
struct site {
    struct cell cells[CELLS_PER_SITE];
    struct counter counters[COUNTERS_PER_SITE];
    struct baton baton;
    struct plot *plots;
};

enum operation { READ_CELL, WRITE_CELL, COUNT_UP, PASS_BATON, CHANGE_PLOT, SWEEP, OPERATIONS };

/* The ways in which the tester can break its own accesses, to show that it would notice. */
enum sabotage {
    HONEST,
    STALE_READ,
    LOST_STORE,
    DOUBLE_STORE,
    LOST_ADD,
    DOUBLE_ADD,
    TORN_ADD,
    BROKEN_LOCK,
    KEPT_PAGE,
    IGNORED_PROTECTION,
    STALE_PAGE,
    STALL,
    SABOTAGES,
};

struct thread {
    int index;
    uint64_t random;
    int pipe[2], file;
    uint64_t last_version[CELLS], last_count[COUNTERS];

    /* Read by the auditor and the final report. */
    uint64_t counted[COUNTERS] ALONE; /* by how much this thread has changed each counter in this
                                         round */
    uint64_t operations[OPERATIONS], overlapped_reads, unchecked_reads, expected_faults;

    /* Read by the watchdog. */
    uint64_t steps ALONE;
    const char *doing;
    bool waiting, finished;

    /* Read by every reader of this thread's cells: the last version that it began to write, and
     * finished. */
    struct {
        uint64_t begun, done;
    } ledger[CELLS] ALONE;
};

/* memtest.c */
struct options {
    int threads;
    uint64_t seed, operations, seconds, stall_seconds, sweep_mb;
    enum sabotage sabotage;
} ALONE;
extern struct options options;
extern struct thread threads[MAX_THREADS];

/* layout.c */
extern struct site sites[SITES];
uint8_t *map_extents(size_t bytes);
void lay_out_sites(void);

/* rounds.c */
void prepare_rounds(void);
void *run_thread(void *thread);
void print_totals(void);

/* access.c: each way of moving a span's bytes. */
struct access {
    const char *name;
    void (*copy)(struct thread *, uint8_t *to, const uint8_t *from, size_t length);
};
void find_accesses(void);
void open_descriptors(struct thread *);
const struct access *any_load(struct thread *);
const struct access *any_store(struct thread *, const uint8_t *bytes, size_t length);
void copy_by_words(struct thread *, uint8_t *to, const uint8_t *from, size_t length);

/* span.c */
void fill_span(const struct span *, uint64_t version, uint8_t *bytes);
void write_span(struct thread *, const struct span *, uint64_t version);
void check_bytes(const struct span *, const uint8_t *bytes, uint64_t oldest, uint64_t newest,
                 const char *how);
void check_span(struct thread *, const struct span *, uint64_t version);

/* cells.c */
void read_cell(struct thread *, const struct site *);
void write_cell(struct thread *, const struct site *);
void pass_baton(struct thread *, const struct site *);
void audit_spans(struct thread *, const struct site *);
void open_baton_file(void);

/* counters.c */
void count_up(struct thread *, const struct site *);
void audit_counters(const struct site *);

/* plots.c */
void open_plots(void);
void change_plot(struct thread *, const struct site *);

/* sweep.c */
void prepare_sweep(void);
void sweep(struct thread *, const struct site *);

/* support.c */
extern __thread struct thread *current;
uint64_t mix(uint64_t, uint64_t);
uint64_t below(uint64_t *random, uint64_t limit);
bool sabotaged(struct thread *, enum sabotage);
int scratch_file(void);
void require(bool succeeded, const char *call);
_Noreturn void violation(const char *kind, const void *address, const char *format, ...)
    __attribute__((format(printf, 3, 4)));
