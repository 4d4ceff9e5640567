// Every thread reads all of a table. For each line of input they add to a quarter of it, and read it all again.
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { THREADS = 4, PIECES = 320, PAGES = 64, WORDS = 512 };
static _Alignas(1 << 18) uint64_t table[PIECES][PAGES][WORDS];
static pthread_barrier_t barrier;
static int is_over;

static uint64_t value(int piece, int page, int word) { return ((piece * PAGES + page) * WORDS + word + 1) * 0x9e3779b97f4a7c15; }
static int builder(int piece) { return piece / 4 % THREADS; }

static void *work(void *argument) {
    int me = (intptr_t)argument;
    for (int piece = 0; piece < PIECES; piece++)
        for (int i = 0; builder(piece) == me && i < PAGES * WORDS; i++) table[piece][i / WORDS][i % WORDS] = value(piece, i / WORDS, i % WORDS);
    for (int round = 0;; round++) {
        pthread_barrier_wait(&barrier);
        for (int piece = 0; piece < PIECES; piece++)
            for (int i = 0; i < PAGES * WORDS; i++) {
                uint64_t added = i == piece * 97 ? (round + 3 - piece % 4) / 4 : 0;
                if (table[piece][i / WORDS][i % WORDS] != value(piece, i / WORDS, i % WORDS) + added) puts("wrong"), exit(1);
            }
        pthread_barrier_wait(&barrier);
        if (me == 0) {
            round ? printf("%d\n", round) : puts("ready");
            fflush(stdout);
            is_over = getchar() == EOF;
        }
        pthread_barrier_wait(&barrier);
        if (is_over) return NULL;
        // Running ahead ends at a system call. From the barrier, it would take these pages a round early, if it had time.
        getppid();
        // Half of them by the thread that made them, whose node may still own them.
        for (int piece = round % 4; piece < PIECES; piece += 4)
            if ((builder(piece) + piece / 16 % 2) % THREADS == me) table[piece][piece * 97 / WORDS][piece * 97 % WORDS]++;
    }
}

int main(void) {
    pthread_t threads[THREADS];
    pthread_barrier_init(&barrier, NULL, THREADS);
    for (intptr_t i = 1; i < THREADS; i++) pthread_create(&threads[i], NULL, work, (void *)i);
    work(NULL);
    for (int i = 1; i < THREADS; i++) pthread_join(threads[i], NULL);
    puts("agreed");
}
