// round ADDRESS MIB: maps a table at an address of its own choice, and checks that its other memory is unharmed.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

int main(int count, char **words) {
    long len = atol(words[2]) << 20, wrong = 0;
    char *volatile vast = mmap(0, 64l << 30, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    char *volatile large = malloc(64 << 20);
    memset(vast, 1, 1 << 20), memset(large, 1, 1 << 20);
    char *table = (char *)strtoul(words[1], 0, 0);
    if (mmap(table, len, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) != table) return 2;
    memset(table, 2, 1 << 20);
    for (long at = 0; at < 1 << 20; at += 4096) wrong += vast[at] != 1 || large[at] != 1;
    printf("%ld wrong\n", wrong);
}
