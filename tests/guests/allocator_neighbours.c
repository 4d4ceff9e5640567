// Says whether small blocks that are meant for different threads share a page, as they do natively.
// compare: no
#include "guest.h"

#define RECORD 56

static void *volatile records[THREADS];

static long page_of(void *block) { return (long)block / PAGE; }

static void report(const char *what) {
    bool share = false;
    for (int i = 0; i < THREADS; i++)
        for (int j = 0; j < i; j++) share |= page_of(records[i]) == page_of(records[j]);
    printf("%s %s\n", what, share ? "share" : "apart");
}

static void do_nothing(long index) { (void)index; }

// The block is the parent's, and glibc would hand it out here for ever.
static void *reuse(void *block) {
    long parents_page = page_of(block);
    free(block);
    REPEAT(5000) {
        free(records[0] = malloc(RECORD));
    }
    records[0] = malloc(RECORD);
    printf("temporaries %s\n", page_of(records[0]) == parents_page ? "share" : "apart");
    return NULL;
}

// A stage of a pipeline reads its input, and makes its workers' records before it makes any worker.
static void *stage(void *unused) {
    static void *volatile input;
    REPEAT(3000) input = malloc(RECORD);
    for (int i = 0; i < THREADS; i++) records[i] = malloc(RECORD);
    report("a stage's records");
    return input ? unused : NULL;
}

// It starts among many threads, so only by making more does it show that it is a parent.
static void *late_parent(void *unused) {
    free(records[0] = malloc(RECORD));
    in_parallel(do_nothing);
    for (int i = 0; i < THREADS; i++) records[i] = malloc(RECORD);
    report("a worker's records");
    return unused;
}

static void *wait_for_ever(void *unused) {
    for (;;) pause();
    return unused;
}

int main(void) {
    void *first_break = sbrk(0);
    void *block = malloc(RECORD);
    for (int i = 0; i < THREADS; i++) records[i] = calloc(1, RECORD);
    for (int i = 0; i < THREADS; i++) CHECK(all_bytes_are(records[i], RECORD, 0));
    report("zeroed");

    in_parallel(do_nothing);
    for (int i = 0; i < THREADS; i++) records[i] = malloc(RECORD);
    report("records");

    join(spawn(stage, NULL));
    REPEAT(THREADS) spawn(wait_for_ever, NULL);
    join(spawn(reuse, block));
    join(spawn(late_parent, NULL));

    // The lock of glibc's main arena is beside the thresholds that `memcpy` reads.
    printf("main arena %s\n", sbrk(0) == first_break ? "apart" : "shared");
}
