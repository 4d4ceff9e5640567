// fill MIB: fills so much memory.
#include <stdlib.h>

int main(int count, char **words) {
    long len = atol(words[1]) << 20;
    volatile char *heap = malloc(len);
    for (long at = 0; at < len; at += 4096) heap[at] = 1;
}
