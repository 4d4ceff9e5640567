// table [ADDRESS MIB]: maps a table there, or over a block of its own, and checks it after using `malloc`.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

int main(int count, char **words) {
    size_t length = (count > 1 ? atol(words[2]) : 16) << 20;
    for (int index = 0; index < (count > 1 ? 1 : 8); index++) *(volatile char *)malloc(16 << 20) = 1;
    void *at = count > 1 ? (void *)strtoul(words[1], 0, 0) : aligned_alloc(4096, length);
    volatile char *table = mmap(at, length, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
    if (table == MAP_FAILED) return 2;
    for (size_t index = 0; index < length; index += 1 << 20) table[index] = 7;
    for (int index = 0; index < 40; index++) {
        char *volatile block = malloc(4 << 20);
        memset(block, 1, 4 << 20);
    }
    int wrong = 0;
    for (size_t index = 0; index < length; index += 1 << 20) wrong += table[index] != 7;
    printf("%d wrong\n", wrong);
}
