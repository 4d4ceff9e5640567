/* Goes through phases that gain or lose by being spread, and stays in each until it has been placed
 * as it should be. It expects nodes of one core, so that a CPU's number is its node's. */
#define _GNU_SOURCE
#include <pthread.h>
#include <sched.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

enum { THREADS = 6, NODES = 3, PAGE = 4096, TABLE_PAGES = 64, POLL_MS = 20, LONGEST_GAP_MS = 100 };
enum phase { COMPUTE, SCATTER, SCATTER_AND_SPIN, SHORT_THREADS, DONE };

struct word {
    _Alignas(PAGE) atomic_long value;
};

static struct word phase, node_of[THREADS], table[TABLE_PAGES], added, made;

static uint64_t compute(uint64_t x, int rounds) {
    for (int i = 0; i < rounds; i++) x = (x ^ x >> 29) * 0xbf58476d1ce4e5b9 + i;
    return x;
}

/* Odd threads spin, unless the even ones share a node while the job is spread: then nothing would
 * bounce, so thread 0 changes places with an odd thread on another node. */
static int is_spinner(long me) {
    long node = node_of[0].value;
    if (node_of[2].value == node && node_of[4].value == node)
        for (int odd = 1; odd < THREADS; odd += 2)
            if (node_of[odd].value != node) return me == 0 || (me % 2 && me != odd);
    return me % 2;
}

static void note_node(long me) {
    int node = sched_getcpu();
    if (node_of[me].value != node) node_of[me].value = node;
}

static void *brief(void *me) {
    note_node((long)me);
    return (void *)compute((long)me, 10000000);
}

static void *work(void *argument) {
    long me = (long)argument, additions = 0;
    uint64_t x = me + 1;
    for (long now; (now = phase.value) != DONE;) {
        if (now == SHORT_THREADS) {
            pthread_t thread;
            /* Those that are alive pile up on a slow node, so it is the last made that show the placement. */
            if (pthread_create(&thread, NULL, brief, (void *)(made.value++ % THREADS))) abort();
            pthread_join(thread, NULL);
            continue;
        }
        note_node(me);
        if (now == COMPUTE) x = compute(x, 500000);
        else if (now == SCATTER_AND_SPIN && is_spinner(me))
            for (int i = 0; i < 20000; i++) __builtin_ia32_pause();
        else
            for (int i = 0; i < 200; i++, additions++)
                table[(x = compute(x, 50)) % TABLE_PAGES].value++;
    }
    added.value += additions;
    return (void *)x;
}

static int nodes_in_use(void) {
    unsigned nodes = 0;
    for (int i = 0; i < THREADS; i++) nodes |= 1u << node_of[i].value;
    return __builtin_popcount(nodes);
}

static long now_ms(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

/* A trial that fails is over sooner than this, so it cannot pass for a decision. */
static void go_through(enum phase next, const char *name, int nodes) {
    phase.value = next;
    for (int score_ms = 0; score_ms < 2000;) {
        long began = now_ms();
        usleep(POLL_MS * 1000);
        int used = nodes_in_use();
        /* Looking takes a fault for each thread. A long gap, though, proves nothing. */
        long gap = now_ms() - began;
        if (used == nodes) score_ms += gap < LONGEST_GAP_MS ? gap : LONGEST_GAP_MS;
        else if (used == 1 || nodes == 1) score_ms = 0;
        /* Trials go on during a phase that loses, so a shorter stay must do. */
        if (nodes == 1 && score_ms >= 500) break;
    }
    printf("%s on %d\n", name, nodes);
    fflush(stdout);
}

int main(void) {
    pthread_t threads[THREADS];
    for (long i = 0; i < THREADS; i++) pthread_create(&threads[i], NULL, work, (void *)i);
    go_through(COMPUTE, "compute", NODES);
    go_through(SCATTER, "scatter", 1);
    go_through(SHORT_THREADS, "short threads", NODES);
    go_through(SCATTER_AND_SPIN, "spin", 1);
    phase.value = DONE;
    for (int i = 0; i < THREADS; i++) pthread_join(threads[i], NULL);
    for (int i = 0; i < TABLE_PAGES; i++) added.value -= table[i].value;
    printf("%ld lost\n", added.value);
}
