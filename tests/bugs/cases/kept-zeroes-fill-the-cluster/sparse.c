// Two threads store a word in 24 pages of each 64, 16 MiB of pages in all, and check them.
#include <pthread.h>
#include <stdio.h>
#include <sys/mman.h>

enum { EXTENTS = 170, USED = 24, WORDS = 512 };
static volatile long (*table)[64][WORDS];

static void *fill(void *me) {
    for (long extent = (long)me; extent < EXTENTS; extent += 2)
        for (long page = 0; page < USED; page++) table[extent][page * 29 % 64][0] = extent + page + 1;
    return 0;
}

int main(void) {
    table = mmap(0, EXTENTS * sizeof *table, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    pthread_t other;
    pthread_create(&other, 0, fill, (void *)1);
    fill(0);
    pthread_join(other, 0);
    for (long extent = 0; extent < EXTENTS; extent++)
        for (long page = 0; page < USED; page++)
            if (table[extent][page * 29 % 64][0] != extent + page + 1) return 1;
    puts("right");
}
