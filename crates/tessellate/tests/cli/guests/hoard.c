/* Many threads read a file at once, and keep each byte in a word. Both compress well. It says
 * "ready", and checks every word once its input ends. */
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { THREADS = 48, EACH = 1 << 20 };

static int file;
static pthread_barrier_t start;
static uint64_t *hoards[THREADS];

static unsigned char letter(uint64_t at) {
    at *= 0x9e3779b97f4a7c15;
    return 'a' + ((at ^ at >> 29) * 0xbf58476d1ce4e5b9 >> 61);
}

static void *gather(void *argument) {
    uint64_t me = (uintptr_t)argument, *hoard = hoards[me] = malloc(EACH * sizeof *hoard);
    unsigned char *text = calloc(EACH, 1);
    pthread_barrier_wait(&start);
    if (pread(file, text, EACH, me * EACH) != EACH) exit(1);
    for (int i = 0; i < EACH; i++) hoard[i] = text[i];
    free(text);
    return NULL;
}

static void *check(void *argument) {
    uint64_t me = (uintptr_t)argument;
    for (int i = 0; i < EACH; i++)
        if (hoards[me][i] != letter(me * EACH + i)) exit(1);
    return NULL;
}

static void for_each_hoard(void *(*work)(void *)) {
    pthread_t threads[THREADS];
    for (uintptr_t i = 0; i < THREADS; i++) pthread_create(&threads[i], NULL, work, (void *)i);
    for (int i = 0; i < THREADS; i++) pthread_join(threads[i], NULL);
}

int main(void) {
    FILE *stream = tmpfile();
    for (uint64_t at = 0; at < THREADS * EACH; at++) putc_unlocked(letter(at), stream);
    if (fflush(stream)) return 1;
    file = fileno(stream);

    pthread_barrier_init(&start, NULL, THREADS);
    for_each_hoard(gather);
    fclose(stream);
    puts("ready");
    fflush(stdout);

    while (getchar() != EOF) {}
    for_each_hoard(check);
    puts("agreed");
}
