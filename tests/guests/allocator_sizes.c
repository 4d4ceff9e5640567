// glibc's allocator keeps its promises at every size, and on each side of where its methods change.
#include "guest.h"
#include <malloc.h>

enum { BLOCKS = 16, STEPS = 400 };

static size_t any_size(unsigned *seed) {
    static const size_t NEAR[] = {40, 32 << 10, 36 << 10, 128 << 10, 300 << 10};
    return NEAR[rand_r(seed) % 5] - 32 + rand_r(seed) % 64;
}

static void check_filled(const char *block, size_t size, char with) {
    for (size_t at = 0; at < size; at++) CHECK_EQ(block[at], with);
}

static void contents_survive(void) {
    char *blocks[BLOCKS] = {0};
    size_t sizes[BLOCKS] = {0};
    for (unsigned step = 0, seed = 1; step < STEPS; step++) {
        unsigned i = rand_r(&seed) % BLOCKS, how = rand_r(&seed) % 5;
        size_t size = any_size(&seed);
        if (how < 2) {
            blocks[i] = realloc(blocks[i], size);
            check_filled(blocks[i], size < sizes[i] ? size : sizes[i], i + 1);
        } else {
            check_filled(blocks[i], sizes[i], i + 1);
            free(blocks[i]);
            blocks[i] = how == 2 ? malloc(size) : how == 3 ? calloc(size, 1) : memalign(64, size);
            if (how == 3) check_filled(blocks[i], size, 0);
        }
        sizes[i] = malloc_usable_size(blocks[i]);
        CHECK((uintptr_t)blocks[i] % 16 == 0 && sizes[i] >= size && sizes[i] < size + 8192);
        memset(blocks[i], i + 1, sizes[i]);
    }
    for (unsigned i = 0; i < BLOCKS; i++) CHECK(!realloc(blocks[i], 0) || !blocks[i]);
}

static void impossible_sizes_fail(void) {
    char *block = memset(malloc(1 << 16), 7, 1 << 16);
    for (volatile size_t size = -1; size > (size_t)-20000; size -= 4095) {
        CHECK(!malloc(size) && !calloc(size, 1) && !calloc(size / 2 + 20000, 2));
        errno = 0;
        CHECK(!realloc(block, size) && errno == ENOMEM);
    }
    check_filled(block, 1 << 16, 7);
    free(block);
}

void __libc_free(void *block);

static void glibc_takes_our_blocks_and_we_take_its(void) {
    size_t size = 1 << 16, long_size = 1 << 18;
    char *text = memset(calloc(long_size + 1, 1), 'x', long_size), *line = malloc(size);
    FILE *stream = fmemopen(text, long_size, "r");
    CHECK_EQ(getline(&line, &size, stream), long_size);
    fclose(stream);
    line = reallocarray(line, long_size, 3);
    CHECK(!strcmp(line, text));
    char *volatile copy = strdup(line);
    free(copy);
    free(line);
    __libc_free(text);
}

int main(void) {
    RUN(contents_survive());
    RUN(everywhere(impossible_sizes_fail));
    // A thread that has made others allocates differently.
    RUN(impossible_sizes_fail());
    RUN(everywhere(glibc_takes_our_blocks_and_we_take_its));
}
