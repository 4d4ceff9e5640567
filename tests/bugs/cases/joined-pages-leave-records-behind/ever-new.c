// ever-new GATE: two threads count in neighbouring words of ever new pages, which are then unmapped. It waits for GATE.1 early on, and for GATE.2 at the end.
#include <pthread.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

static pthread_barrier_t both;
static char *gate;

static void rest(int number) {
    char path[4096];
    sprintf(path, "%s.%d", gate, number), fprintf(stderr, "rest %d\n", number);
    while (access(path, F_OK)) usleep(50000);
}

static void *count(void *me) {
    for (long round = 0; round < 220; round++) {
        char *at = (char *)(1ul << 40) + (round << 20);
        if (!me) mmap(at, 1 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
        for (int turn = 0; pthread_barrier_wait(&both), turn < 4; turn++)
            for (long page = 0; page < 256; page++) ((volatile long *)(at + page * 4096))[(long)me]++;
        if (!me) munmap(at, 1 << 20);
        if (!me && round == 20) rest(1);
    }
    return 0;
}

int main(int words, char **word) {
    pthread_t other;
    gate = word[1], pthread_barrier_init(&both, 0, 2);
    pthread_create(&other, 0, count, (void *)1);
    count(0), rest(2);
}
