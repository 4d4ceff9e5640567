// Two threads count in neighbouring words of ever new pages, each in an extent of its own, which are then unmapped.
#include <pthread.h>
#include <sys/mman.h>

enum { PAGES = 8, APART = 1 << 18, ROUNDS = 500 };
static pthread_barrier_t both;

static void *count(void *me) {
    for (long round = 0; round < ROUNDS; round++) {
        char *at = (char *)(1ul << 40) + round * PAGES * APART;
        if (!me) mmap(at, PAGES * APART, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
        for (int turn = 0; pthread_barrier_wait(&both), turn < 2; turn++)
            for (long page = 0; page < PAGES; page++) ((volatile long *)(at + page * APART))[(long)me]++;
        if (!me) munmap(at, PAGES * APART);
    }
    return 0;
}

int main(void) {
    pthread_t other;
    pthread_barrier_init(&both, 0, 2);
    pthread_create(&other, 0, count, (void *)1);
    count(0);
}
