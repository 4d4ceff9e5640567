// Fills a large mapping.
#include <string.h>
#include <sys/mman.h>

enum { BYTES = 32 << 20 };

int main(void) {
    char *table = mmap(0, BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    memset(table, 1, BYTES);
    return memchr(table, 0, BYTES) != NULL;
}
