// hit [ADDRESS]: fills a block. It prints the address of a page in it, or maps a page at ADDRESS and checks the block.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

int main(int count, char **words) {
    char *volatile block = aligned_alloc(4096, 4 << 20);
    memset(block, 1, 4 << 20);
    if (count == 1) return printf("%p\n", block + 4096) < 0;
    void *at = (void *)strtoul(words[1], 0, 0);
    if (mmap(at, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) != at) return 2;
    printf("%d wrong\n", block[4096] != 1);
}
