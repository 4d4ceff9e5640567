/* Fills a heap, and keeps rewriting part of it, checking every word first.
 *
 *   rewrite THREADS MEBIBYTES PERCENT STOP_FILE
 *
 * Says "ready" on standard error once the heap is full, and "tick" every 20 ms after that, so that
 * a watcher can tell when it stood still. Once STOP_FILE exists it checks the whole heap. */
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static uint64_t words_each, rewritten_each;
static pthread_barrier_t full;
static struct {
    volatile int stop;
} control __attribute__((aligned(4096)));

static uint64_t value(const uint64_t *word, uint64_t round) {
    return ((uintptr_t)word + round) * 0x9e3779b97f4a7c15;
}

static void advance(uint64_t *from, uint64_t *to, uint64_t round) {
    for (uint64_t *word = from; word < to; word++) {
        if (*word != value(word, round)) {
            fprintf(stderr, "rewrite: %p is wrong in round %lu\n", (void *)word, round);
            exit(1);
        }
        *word = value(word, round + 1);
    }
}

static void *work(void *unused) {
    uint64_t *heap = malloc(words_each * sizeof *heap);
    if (!heap) exit(1);
    for (uint64_t i = 0; i < words_each; i++) heap[i] = value(heap + i, 0);
    pthread_barrier_wait(&full);
    for (uint64_t round = 0; !control.stop; round++) advance(heap, heap + rewritten_each, round);
    advance(heap + rewritten_each, heap + words_each, 0);
    return unused;
}

int main(int argc, char **argv) {
    int threads = argc == 5 ? atoi(argv[1]) : 0;
    if (threads < 1 || atoi(argv[3]) > 100) {
        fputs("usage: rewrite THREADS MEBIBYTES PERCENT STOP_FILE\n", stderr);
        return 2;
    }
    words_each = ((uint64_t)atoi(argv[2]) << 17) / threads;
    rewritten_each = words_each * atoi(argv[3]) / 100;
    pthread_t ids[threads];
    pthread_barrier_init(&full, NULL, threads + 1);
    for (int i = 0; i < threads; i++)
        if (pthread_create(&ids[i], NULL, work, NULL)) return 1;
    pthread_barrier_wait(&full);

    fputs("ready\n", stderr);
    for (; access(argv[4], F_OK) != 0; usleep(20000))
        fputs("tick\n", stderr);
    control.stop = 1;
    for (int i = 0; i < threads; i++) pthread_join(ids[i], NULL);
    puts("the heap is right");
}
