#include "ledger.h"
#include <errno.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

void broken(const char *file, int line, const char *condition) {
    dprintf(STDERR_FILENO, "ledger broken: %s:%d: %s (errno %d)\n", file, line, condition, errno);
    _exit(1);
}

uint64_t mix(uint64_t a, uint64_t b) {
    unsigned __int128 product =
        (unsigned __int128)(a ^ 0x9e3779b97f4a7c15) * (2 * b + 0x632be59bd9b4e019);
    return (uint64_t)product ^ (uint64_t)(product >> 64);
}

uint64_t draw(Teller *teller) { return teller->random = mix(teller->random, teller->round); }

uint64_t fnv(uint64_t hash, const void *bytes, size_t size) {
    for (size_t i = 0; i < size; i++) hash = (hash ^ ((const uint8_t *)bytes)[i]) * 0x100000001b3;
    return hash;
}

void fill(void *words, size_t size, uint64_t seed) {
    for (size_t i = 0; i < size / 8; i++) ((uint64_t *)words)[i] = seed * (2 * i + 1);
}

bool is_filled(const void *words, size_t size, uint64_t seed) {
    for (size_t i = 0; i < size / 8; i++)
        if (((const uint64_t *)words)[i] != seed * (2 * i + 1)) return false;
    return true;
}

void *map(size_t size) {
    void *start = mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    EXPECT(start != MAP_FAILED);
    return start;
}
