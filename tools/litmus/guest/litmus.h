/* The litmus guest: an ordinary pthreads program that knows nothing of what runs it. */
#pragma once

#include <stdbool.h>
#include <stdint.h>

enum {
    PAGE = 4096,
    EXTENT = 64 * PAGE, /* pages may travel together within one of these */
    VARIABLES = 2,
    MAX_THREADS = 64,
    MAX_ROLES = 4,
    MAX_ACCESSES = 3,
    MAX_REGISTERS = 6,
    ROUND = 64, /* trials between barriers, each on extents of its own */
};

enum layout { ONE_PAGE, ONE_EXTENT, TWO_EXTENTS, LAYOUTS };

/* Everything about a trial follows from the seed, so each thread works it out alone. Sets of
 * threads are bit masks. */
struct trial {
    int test;
    enum layout layout;
    uint64_t *variables[VARIABLES];
    uint64_t base; /* stands for 0; really is 0 if the pages start untouched */

    int owner[VARIABLES];        /* writes the variable before the race */
    uint64_t sharers[VARIABLES]; /* then read it */
    int collector;               /* reads both after the race */

    int player[MAX_ROLES];
    int bystander; /* a spare thread that touches a variable's page during the race, or -1 */
    int bystander_variable;
    bool bystander_writes;

    uint64_t length_ns;
    uint64_t skew_ns[MAX_ROLES + 1]; /* the last is the bystander's */
    bool has_gaps;
    uint64_t gaps[MAX_ROLES][MAX_ACCESSES - 1]; /* turns of an empty loop between accesses */
};

/* tests.c, which is generated. A role fills only its own registers. */
struct test {
    int roles;
    int registers;
    void (*role[MAX_ROLES])(const struct trial *, const uint64_t *gaps, uint64_t *registers);
};
extern const struct test tests[];
extern const int test_count;

/* plan.c */
struct setting {
    int threads;
    uint64_t trials;
    uint64_t seed;
    char *arena; /* ROUND * VARIABLES extents */
};
struct trial plan_trial(const struct setting *, uint64_t number, uint64_t scale_ns);

/* pace.c */
struct pace {
    uint64_t scale_ns; /* how long a role usually takes here */
    uint64_t lead_ns;  /* how long threads need to learn when a round starts */
};
uint64_t now_ns(void);
void wait_until(uint64_t time_ns);
void adapt_pace(struct pace *, uint64_t *durations_ns, int count, uint64_t learnt_after_ns);
