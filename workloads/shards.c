/* Look-ups in an index of many small blocks, which its threads have built in their own heaps.
 *
 *   shards MEBIBYTES THREADS LOOKUPS_EACH
 *
 * As in a read mapper, a key leads through a shard's flags and keys to a run of values, and a flag of zero
 * means a full slot. A tenth of the look-ups are for a thousandth of the keys. Every answer is checked. */
#include <string.h>

#include "parallel.h"

enum { SLOTS = 4096, KEYS = SLOTS / 2, VALUES = 6, SHARD_BYTES = SLOTS * 16 + KEYS * VALUES * 8 };

static struct shard {
    uint32_t *empty;
    struct { uint64_t key, first; } *slots;
    uint64_t *values;
} *shards;
static uint64_t shard_count, threads, lookups;

static uint64_t probe(const struct shard *shard, uint64_t key) {
    uint64_t slot = mix(key) % SLOTS;
    while (!(shard->empty[slot / 32] >> slot % 32 & 1) && shard->slots[slot].key != key)
        slot = (slot + 1) % SLOTS;
    return slot;
}

static void *build(void *me) {
    for (uint64_t number = (uintptr_t)me; number < shard_count; number += threads) {
        struct shard shard = {memset(zeroed(SLOTS / 32, 4), 0xff, SLOTS / 8), zeroed(SLOTS, 16),
                              zeroed(KEYS * VALUES, 8)};
        for (uint64_t nth = 0; nth < KEYS; nth++) {
            uint64_t key = nth * shard_count + number, slot = probe(&shard, key);
            shard.empty[slot / 32] &= ~(1u << slot % 32);
            shard.slots[slot].key = key;
            shard.slots[slot].first = nth * VALUES;
            for (uint64_t i = 0; i < VALUES; i++) shard.values[nth * VALUES + i] = mix(key) + i;
        }
        shards[number] = shard;
    }
    return NULL;
}

static void *look_up(void *me) {
    uint64_t keys = KEYS * shard_count, wrong = 0;
    for (uint64_t nth = 0; nth < lookups; nth++) {
        uint64_t draw = mix((uintptr_t)me * lookups + nth);
        uint64_t key = mix(draw % 10 ? draw : draw % (keys / 1000 + 1)) % keys;
        const struct shard *shard = &shards[key % shard_count];
        const uint64_t *values = shard->values + shard->slots[probe(shard, key)].first;
        for (uint64_t i = 0; i < VALUES; i++) wrong |= values[i] ^ (mix(key) + i);
    }
    require(!wrong, "a look-up gave a wrong value");
    return NULL;
}

int main(int argc, char **argv) {
    require(argc == 4, "usage: shards MEBIBYTES THREADS LOOKUPS_EACH");
    shard_count = (strtoull(argv[1], NULL, 10) << 20) / SHARD_BYTES;
    threads = strtoull(argv[2], NULL, 10);
    lookups = strtoull(argv[3], NULL, 10);
    require(shard_count && threads, "the sizes must be above zero");
    shards = zeroed(shard_count, sizeof *shards);
    in_parallel(threads, build);
    printf("%.0f look-ups/s\n", threads * lookups / in_parallel(threads, look_up));
}
