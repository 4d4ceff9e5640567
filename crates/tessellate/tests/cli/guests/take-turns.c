// Two threads take turns to load from scattered pages, and then to store to them.
//
//   take-turns TURNS

#include <pthread.h>
#include <semaphore.h>
#include <stdlib.h>

enum { PAGES = 256, STRIDE = 131 * 4096 / sizeof(long) };

static volatile long pages[PAGES][STRIDE];
static sem_t ready[2];
static long turns;

static void *take_turns(void *first) {
    for (long turn = (long)first; turn < turns; turn += 2) {
        sem_wait(&ready[turn % 2]);
        // In no order that could be foreseen.
        unsigned step = rand_r(&(unsigned){turn}) | 1;
        for (unsigned index = 0; index < PAGES; index++)
            if (pages[index * (index + 1) / 2 * step % PAGES][0] != turn) abort();
        for (unsigned index = 0; index < PAGES; index++)
            pages[index * (index + 1) / 2 * step % PAGES][0] = turn + 1;
        sem_post(&ready[(turn + 1) % 2]);
    }
    return 0;
}

int main(int argc, char **argv) {
    turns = atol(argv[argc - 1]);
    sem_init(&ready[0], 0, 1), sem_init(&ready[1], 0, 0);
    pthread_t other;
    pthread_create(&other, 0, take_turns, (void *)1);
    take_turns(0);
    return pthread_join(other, 0);
}
