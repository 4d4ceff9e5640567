// Times one thread's reading, in order, of memory that another has written. It checks every word.
//
//   scan MEGABYTES ROUNDS

#include "paths.h"

static size_t words;

static uint64_t value(size_t index) { return (index + 1) * 0x9e3779b97f4a7c15; }

static void *fill(void *table) {
    for (size_t index = 0; index < words; index++) ((uint64_t *)table)[index] = value(index);
    return 0;
}

static void *fill_all(void *tables) {
    for (void **table = tables; *table; table++) fill(*table);
    return 0;
}

int main(int argc, char **argv) {
    if (argc != 3) error(2, 0, "usage: scan MEGABYTES ROUNDS");
    words = atoi(argv[1]) * 1000000ul / 8;
    unsigned rounds = atoi(argv[2]);
    uint64_t **tables = map_apart((rounds + 1) * sizeof *tables);
    for (unsigned round = 0; round < rounds; round++) tables[round] = map_apart(words * 8);
    pthread_join(start(fill_all, (uintptr_t)tables), 0);

    double *rates = map_apart(rounds * sizeof *rates);
    for (unsigned round = 0; round < rounds; round++) {
        double began = now_us();
        uint64_t wrong = 0, *table = tables[round];
        for (size_t index = 0; index < words; index++) wrong |= table[index] ^ value(index);
        rates[round] = words * 8 / (now_us() - began);
        if (wrong) error(1, 0, "a wrong word in round %u", round);
    }
    print_spread("MB_per_s", rates, rounds);
}
