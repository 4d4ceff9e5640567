// Times one thread that misses page after page, in a pattern that prefetching should hide. Another
// thread has written the memory first, except where the pattern is of first touches. It checks
// every word that it reads.
//
//   misses pointers|slices|table|keys|grow|remap COUNT

#include "paths.h"

enum { SLICE_PAGES = 3, OBJECT_PAGES = 97, BUFFER_PAGES = 256 };

static size_t count, wrong;
static uint64_t *memory;

static uint64_t *object(size_t index) {
    return memory + mix(index + 1) % count * OBJECT_PAGES * PAGE_WORDS + index % 31 * PAGE_WORDS;
}

static void *fill_objects(void *pointers) {
    for (size_t index = 0; index < count; index++) {
        uint64_t *words = ((uint64_t **)pointers)[index] = object(index);
        for (size_t word = 0; word < SLICE_PAGES * PAGE_WORDS; word++) words[word] = (uintptr_t)&words[word];
    }
    return 0;
}

static void *fill_table(void *unused) {
    for (size_t word = 0; word < count * PAGE_WORDS; word++) memory[word] = (uintptr_t)&memory[word];
    return unused;
}

// Reads this many words of each object.
static void follow(uint64_t **pointers, size_t words) {
    size_t bad = 0;
    for (size_t index = 0, end = count; index < end; index++)
        for (uint64_t *word = pointers[index]; word < pointers[index] + words; word++)
            bad += *word != (uintptr_t)word;
    wrong += bad;
}

// If each address depends on the last load, there is no running ahead.
static inline __attribute__((always_inline)) void look_up(uint64_t dependence) {
    for (uint64_t step = 1, last = 0; step <= 16 * count; step++) {
        uint64_t *word = &memory[mix((last & dependence) + step) % (count * PAGE_WORDS)];
        wrong += (last = *word) != (uintptr_t)word;
    }
}

static void touch(volatile char *start, size_t pages) {
    for (size_t page = 0; page < pages; page++) start[page * PAGE] = 1;
}

static void remap(void) {
    for (size_t done = 0; done < count; done += BUFFER_PAGES) {
        char *buffer = mmap(0, BUFFER_PAGES * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        if (buffer == MAP_FAILED) error(2, errno, "mmap");
        touch(buffer, BUFFER_PAGES);
        munmap(buffer, BUFFER_PAGES * PAGE);
    }
}

int main(int argc, char **argv) {
    if (argc != 3) error(2, 0, "usage: misses pointers|slices|table|keys|grow|remap COUNT");
    const char *pattern = argv[1];
    count = atoi(argv[2]);
    memory = map_apart(count * OBJECT_PAGES * PAGE);
    uint64_t **pointers = map_apart(count * sizeof *pointers);
    size_t words = !strcmp(pattern, "pointers") ? 1 : !strcmp(pattern, "slices") ? SLICE_PAGES * PAGE_WORDS : 0;
    if (words) pthread_join(start(fill_objects, (uintptr_t)pointers), 0);
    int is_table = !strcmp(pattern, "table"), has_keys = !strcmp(pattern, "keys");
    if (is_table || has_keys) pthread_join(start(fill_table, 0), 0);

    double began = now_us();
    if (words) follow(pointers, words);
    else if (is_table) look_up(UINT64_MAX);
    else if (has_keys) look_up(0);
    else if (!strcmp(pattern, "remap")) remap();
    else if (!strcmp(pattern, "grow")) for (size_t page = 0; page < count; page++) touch(malloc(PAGE), 1);
    else error(2, 0, "no such pattern");
    printf("us_each %.1f\n", (now_us() - began) / count);
    if (wrong) error(1, 0, "%zu wrong words", wrong);
}
