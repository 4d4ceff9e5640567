// One thread reads and frees what a large team has left, while the next team takes the same heaps
// and stacks. No result is lost, and what is freed comes back from calloc as zeroes.
// memory: 64M
// flags: -fno-builtin
#include "guest.h"

enum { TEAM = 72, ROUNDS = 3, KINDS = 4 };

static const long sizes[KINDS] = {200, 5000, 200000, 1200000};
static char *left[ROUNDS * TEAM][KINDS];
static pthread_barrier_t all_have_heaps;

static char mark(long id) { return (char)(1 + id % 100); }

static void *member(void *argument) {
    long id = (long)argument;
    for (int kind = 0; kind < KINDS; kind++) {
        char *block = left[id][kind] = calloc(sizes[kind], 1);
        CHECK(block[0] == 0 && block[sizes[kind] - 1] == 0);
        block[0] = block[sizes[kind] - 1] = mark(id);
    }
    pthread_barrier_wait(&all_have_heaps);
    return NULL;
}

static void collect(long round) {
    for (long id = round * TEAM; id < (round + 1) * TEAM; id++) {
        for (int kind = 0; kind < KINDS; kind++) {
            char *block = left[id][kind];
            CHECK(block[0] == mark(id) && block[sizes[kind] - 1] == mark(id));
            free(block);
        }
    }
}

int main(void) {
    OK(pthread_barrier_init(&all_have_heaps, NULL, TEAM));
    for (long round = 0; round < ROUNDS; round++) {
        pthread_t team[TEAM];
        for (long i = 0; i < TEAM; i++) team[i] = spawn(member, (void *)(round * TEAM + i));
        if (round > 0) RUN(collect(round - 1));
        for (long i = 0; i < TEAM; i++) join(team[i]);
    }
    RUN(collect(ROUNDS - 1));
}
