// Rewrites all but the first MiB of a heap three times, and waits for DIR/goROUND after each. Then it checks the heap.
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { FIXED = 1 << 17, WORDS = 32 << 17 };

int main(int count, char **words) {
    volatile long *heap = malloc(WORDS * sizeof(long));
    for (long round = 1; round <= 3; round++) {
        for (long index = round == 1 ? 0 : FIXED; index < WORDS; index++) heap[index] = index + round;
        fprintf(stderr, "round %ld\n", round);
        char gate[4096];
        snprintf(gate, sizeof gate, "%s/go%ld", words[1], round);
        while (access(gate, F_OK)) usleep(10000);
    }
    for (long index = 0; index < WORDS; index++)
        if (heap[index] != index + (index < FIXED ? 1 : 3)) return 1;
}
