/* Skewed look-ups in an index that nobody writes, for nodes that cannot hold all of it.
 *
 *   lookups THREADS MEBIBYTES LOOKUPS_EACH RUN_PAGES [FILE]
 *
 * Popularity follows Zipf's law with exponent 1, over runs of pages that are scattered through the
 * index. The threads build it in memory, or else it is written to FILE and mapped. Every answer is
 * checked. Prints the rate of each quarter of the look-ups. */
#include <math.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>

enum { PAGE_WORDS = 512, QUARTERS = 4 };

static struct {
    uint64_t threads, words, lookups, run_words, *index;
    const char *file;
} job __attribute__((aligned(4096)));
static pthread_barrier_t step __attribute__((aligned(4096)));

static uint64_t mix(uint64_t z) {
    z = (z + 1) * 0x9e3779b97f4a7c15;
    z = (z ^ z >> 30) * 0xbf58476d1ce4e5b9;
    return z ^ z >> 31;
}

static void die(const char *what) {
    perror(what);
    exit(1);
}

static double seconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + now.tv_nsec / 1e9;
}

static uint64_t pick_word(uint64_t random) {
    uint64_t runs = job.words / job.run_words, rank = pow(runs + 1, (random >> 11) * 0x1p-53) - 1;
    return rank * 1000003 % runs * job.run_words + mix(random) % job.run_words;
}

static void *work(void *argument) {
    uint64_t me = (uintptr_t)argument, drawn = me << 40;
    uint64_t end = job.file ? 0 : job.words * (me + 1) / job.threads;
    for (uint64_t i = job.words * me / job.threads; i < end; i++) job.index[i] = mix(i);
    pthread_barrier_wait(&step);
    for (int quarter = 0; quarter < QUARTERS; quarter++) {
        for (uint64_t n = 0; n < job.lookups / QUARTERS; n++) {
            uint64_t word = pick_word(mix(drawn++));
            if (job.index[word] == mix(word)) continue;
            fprintf(stderr, "lookups: word %lu is wrong\n", word);
            exit(1);
        }
        pthread_barrier_wait(&step);
    }
    return NULL;
}

static void *map_index(void) {
    if (!job.file)
        return mmap(NULL, job.words * 8, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    FILE *file = fopen(job.file, "w+");
    if (!file) die(job.file);
    for (uint64_t i = 0; i < job.words; i++) fwrite_unlocked(&(uint64_t){mix(i)}, 8, 1, file);
    if (fflush(file)) die(job.file);
    return mmap(NULL, job.words * 8, PROT_READ, MAP_PRIVATE, fileno(file), 0);
}

int main(int argc, char **argv) {
    if (argc < 5 || argc > 6 || atoi(argv[1]) < 1 || atoi(argv[2]) < 1 || atoi(argv[4]) < 1) {
        fputs("usage: lookups THREADS MEBIBYTES LOOKUPS_EACH RUN_PAGES [FILE]\n", stderr);
        return 2;
    }
    job.threads = atoi(argv[1]), job.words = (uint64_t)atoi(argv[2]) << 17;
    job.lookups = atol(argv[3]), job.run_words = atoi(argv[4]) * PAGE_WORDS, job.file = argv[5];
    if ((job.index = map_index()) == MAP_FAILED) die("mmap");

    pthread_t ids[job.threads];
    pthread_barrier_init(&step, NULL, job.threads + 1);
    for (uintptr_t i = 0; i < job.threads; i++)
        if (pthread_create(&ids[i], NULL, work, (void *)i)) die("pthread_create");
    pthread_barrier_wait(&step);
    for (int quarter = 0; quarter < QUARTERS; quarter++) {
        double began = seconds();
        pthread_barrier_wait(&step);
        printf("%.0f ", job.threads * job.lookups / QUARTERS / (seconds() - began));
    }
    for (uint64_t i = 0; i < job.threads; i++) pthread_join(ids[i], NULL);
    puts("look-ups a second, all right");
}
