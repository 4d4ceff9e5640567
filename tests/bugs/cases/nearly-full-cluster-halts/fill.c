// fill MIB: fills so much memory.
#include <stdlib.h>
#include <string.h>

int main(int count, char **words) {
    char *volatile heap = malloc(atol(words[1]) << 20);
    memset(heap, 1, atol(words[1]) << 20);
}
