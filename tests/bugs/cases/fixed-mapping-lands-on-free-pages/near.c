// near free: maps a table 8 MiB beyond a block, and checks it after using `malloc`.
// near beside: the same, once it has mapped the 256 MiB at 6 TiB, which adjoin the heaps.
// near own: maps over blocks of its own, of many sizes, while other threads do the same.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

static char *map(void *at, size_t length) {
    char *start = mmap(at, length, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
    if (start == MAP_FAILED) exit(2);
    return start;
}

static void *map_own(void *unused) {
    void *kept[7] = {0};
    for (int turn = 0; turn < 130; turn++) {
        size_t length = 4096ul << turn % 13;
        char *block = turn % 3 ? aligned_alloc(4096 << turn % 5, length) : realloc(malloc(length / 2), length + 4096);
        *map(block + (-(size_t)block & 4095), length) = 1;
        free(kept[turn % 7]), kept[turn % 7] = block;
    }
    return 0;
}

int main(int count, char **words) {
    int wrong = 0;
    if (*words[1] == 'o') {
        pthread_t threads[3];
        for (int index = 0; index < 3; index++) pthread_create(&threads[index], 0, map_own, 0);
        for (int index = 0; index < 3; index++) pthread_join(threads[index], 0);
    } else {
        size_t first = (size_t)aligned_alloc(4096, 4 << 20);
        if (*words[1] == 'b') map((void *)(6ul << 40), 256 << 20);
        volatile char *table = map((void *)(first + (8 << 20)), 1 << 20);
        *table = 7;
        for (int index = 0; index < 8; index++) {
            char *volatile block = malloc(4 << 20);
            memset(block, 1, 4 << 20);
        }
        wrong = *table != 7;
    }
    printf("%d wrong\n", wrong);
}
