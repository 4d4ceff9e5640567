// Blocks pass between threads, which come and go, and nobody's bytes are lost or given out twice.
#include "guest.h"

enum { SLOTS = 48, STEPS = 150, ROUNDS = 3 };

static size_t *_Atomic slots[SLOTS];

static size_t *fill(size_t *block, size_t size) {
    *block = size;
    memset(block + 1, (char)size, size - sizeof size);
    return block;
}

static void check(size_t *block, size_t size) {
    CHECK(all_bytes_are(block + 1, size - sizeof size, (char)*block));
}

static void trade(long index) {
    static _Atomic unsigned seeds;
    unsigned seed = index + 100 * seeds++;
    REPEAT(STEPS) {
        size_t size = 8 + rand_r(&seed) % (16 << rand_r(&seed) % 13), *block = calloc(size, 1);
        CHECK(all_bytes_are(block, size, 0));
        size_t *old = __atomic_exchange_n((size_t **)&slots[rand_r(&seed) % SLOTS], fill(block, size), __ATOMIC_SEQ_CST);
        if (!old) continue;
        check(old, *old);
        if (rand_r(&seed) % 4 == 0) {
            old = realloc(old, size);
            check(old, size < *old ? size : *old);
        }
        free(old);
    }
}

int main(void) { REPEAT(ROUNDS) RUN(in_parallel(trade)); }
