/* Draws the circumstances of a trial: who plays, where the variables lie, who holds them, and when
 * each starts. */
#include "litmus.h"

/* A counter-based generator, so that any trial can be drawn without those before it. */
static uint64_t draw(uint64_t *state) {
    uint64_t bits = *state += 0x9e3779b97f4a7c15;
    for (int round = 0; round < 2; round++)
        bits = (bits ^ bits >> 32) * 0xd6e8feb86659fd93;
    return bits ^ bits >> 32;
}

static uint64_t below(uint64_t *state, uint64_t limit) { return draw(state) % limit; }

static void place_variables(struct trial *trial, char *extents, uint64_t *random) {
    /* Neighbours, which read-ahead moves together, and the two ends. Few, to keep the guest small.
     */
    static const int pages[] = {0, 1, 2, 63};
    int first = below(random, 4), other = (first + 1 + below(random, 3)) % 4;
    char *x = extents + pages[first] * PAGE;
    char *y = extents + pages[other] * PAGE;
    if (trial->layout == ONE_PAGE)
        y = x + (below(random, 2) ? 8 : 1024);
    if (trial->layout == TWO_EXTENTS)
        y += EXTENT;
    trial->variables[0] = (uint64_t *)x;
    trial->variables[1] = (uint64_t *)y;
}

static void choose_holders(struct trial *trial, int threads, uint64_t *random) {
    for (int v = 0; v < VARIABLES; v++) {
        uint64_t nobody = 0, everybody = ~nobody, some = draw(random),
                 one = 1ull << below(random, threads);
        trial->owner[v] = below(random, threads);
        trial->sharers[v] = (uint64_t[]){nobody, everybody, some, one}[below(random, 4)];
    }
    if (trial->layout == ONE_PAGE) {
        trial->owner[1] = trial->owner[0];
        trial->sharers[1] = trial->sharers[0];
    }
    trial->collector = below(random, threads);
}

static void cast_roles(struct trial *trial, int threads, uint64_t *random) {
    int roles = tests[trial->test].roles, order[MAX_THREADS] = {0};
    for (int thread = 1; thread < threads; thread++) {
        int place = below(random, thread + 1);
        order[thread] = order[place];
        order[place] = thread;
    }
    for (int role = 0; role < roles; role++)
        trial->player[role] = order[role];
    trial->bystander = threads > roles && below(random, 4) == 0 ? order[roles] : -1;
    trial->bystander_variable = below(random, VARIABLES);
    trial->bystander_writes = below(random, 2);
}

/* Races happen at every scale from a store buffer to a round trip, so the size of the skew is drawn
 * too. */
static void choose_timing(struct trial *trial, uint64_t scale_ns, uint64_t *random) {
    enum { TURNS_PER_NS = 2 }; /* roughly; only the mix of outcomes depends on it */
    uint64_t skew_ns = (uint64_t[]){0, scale_ns / 16, scale_ns / 4, scale_ns}[below(random, 4)];
    for (int role = 0; role <= MAX_ROLES; role++)
        trial->skew_ns[role] = below(random, skew_ns + 1);

    /* A node keeps a page for a while after a miss. Without gaps, a role on one page would never be
     * interrupted. */
    uint64_t gap_ns = (uint64_t[]){0, 0, scale_ns / 2, 2 * scale_ns}[below(random, 4)];
    trial->has_gaps = gap_ns > 0;
    for (int role = 0; role < MAX_ROLES; role++)
        for (int gap = 0; gap < MAX_ACCESSES - 1; gap++)
            trial->gaps[role][gap] = below(random, gap_ns * TURNS_PER_NS + 1);
    trial->length_ns = skew_ns + gap_ns + scale_ns;
}

struct trial plan_trial(const struct setting *setting, uint64_t number, uint64_t scale_ns) {
    uint64_t random = setting->seed;
    random = draw(&random) ^ number;
    random = draw(&random);
    struct trial trial = {
        .test = number % test_count,
        .layout = number / test_count % LAYOUTS,
        .base = below(&random, 16) == 0 ? 0 : (number + 1) * 1000,
    };
    place_variables(&trial, setting->arena + number % ROUND * VARIABLES * EXTENT, &random);
    choose_holders(&trial, setting->threads, &random);
    cast_roles(&trial, setting->threads, &random);
    choose_timing(&trial, scale_ns, &random);
    return trial;
}
