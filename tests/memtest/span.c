/* What a span holds at each version, and the check of what was read against that. */
#include "memtest.h"

#include <stdio.h>
#include <string.h>

static uint64_t key_of(const struct span *span, uint64_t version) {
    return mix(mix(options.seed, span->id), version);
}

/* One version in eight is a single repeated byte, for `rep stosb` to write. */
static uint8_t byte_at(uint64_t key, size_t offset) {
    return key % 8 == 0 ? key >> 56 : (key + offset) * (key | 1) >> 56;
}

void fill_span(const struct span *span, uint64_t version, uint8_t *bytes) {
    uint64_t key = key_of(span, version);
    for (size_t offset = 0; offset < span->length; offset++)
        bytes[offset] = byte_at(key, offset);
}

void write_span(struct thread *self, const struct span *span, uint64_t version) {
    uint8_t bytes[MAX_LENGTH];
    fill_span(span, version, bytes);
    if (!sabotaged(self, LOST_STORE))
        any_store(self, bytes, span->length)->copy(self, span->start, bytes, span->length);
}

/* Which nearby version explains the most bytes from `offset` on. It tells a stale page from a
 * scribble. */
static void guess_version(const struct span *span, const uint8_t *bytes, size_t offset,
                          uint64_t near, char *guess) {
    size_t longest = 0;
    strcpy(guess, "it belongs to no nearby version");
    for (uint64_t distance = 0; distance < 2000; distance++) {
        uint64_t version = distance % 2 ? near - (distance + 1) / 2 : near + distance / 2;
        uint64_t key = key_of(span, version);
        size_t run = 0;
        while (offset + run < span->length && bytes[offset + run] == byte_at(key, offset + run))
            run++;
        if (run > longest && version <= INT64_MAX)
            sprintf(guess, "%zu bytes from there match version %lu", longest = run, version);
    }
}

static _Noreturn void wrong_byte(const struct span *span, const uint8_t *bytes, size_t offset,
                                 uint64_t oldest, uint64_t newest, const char *how) {
    char guess[80];
    guess_version(span, bytes, offset, oldest, guess);
    violation("wrong bytes", span->start + offset,
              "byte %zu of the %zu in span %lu, read by %s, was 0x%02x and is now 0x%02x\n"
              "  versions %lu to %lu were possible; the first has 0x%02x there\n  %s",
              offset, span->length, span->id, how, bytes[offset], LOAD(span->start[offset]), oldest,
              newest, byte_at(key_of(span, oldest), offset), guess);
}

/* Nothing makes a whole span change at once, so each byte may come from any version in the range.
 */
void check_bytes(const struct span *span, const uint8_t *bytes, uint64_t oldest, uint64_t newest,
                 const char *how) {
    bool explained[MAX_LENGTH];
    memset(explained, false, span->length);
    for (uint64_t version = oldest; version <= newest; version++) {
        uint64_t key = key_of(span, version);
        for (size_t offset = 0; offset < span->length; offset++)
            explained[offset] |= bytes[offset] == byte_at(key, offset);
    }
    const bool *wrong = memchr(explained, false, span->length);
    if (wrong)
        wrong_byte(span, bytes, wrong - explained, oldest, newest, how);
}

/* For a span that nobody else can be writing. */
void check_span(struct thread *self, const struct span *span, uint64_t version) {
    uint8_t bytes[MAX_LENGTH];
    const struct access *load = any_load(self);
    load->copy(self, bytes, span->start, span->length);
    check_bytes(span, bytes, version, version, load->name);
}
