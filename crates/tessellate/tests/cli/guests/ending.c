// Ends in the way that its argument names, from a thread other than the first.
#include <pthread.h>
#include <stdlib.h>
#include <string.h>

static void *end(void *how) {
    static volatile int zero, one = 1;
    static int *volatile nowhere;
    if (!strcmp(how, "segv")) *nowhere = 1;
    if (!strcmp(how, "abort")) abort();
    if (!strcmp(how, "divide")) exit(one / zero);
    if (!strcmp(how, "illegal")) __builtin_trap();
    if (!strcmp(how, "hoard")) {
        // 256 MiB, in pieces that no overcommit rule would refuse, all different and all kept.
        for (int i = 0; i < 256; i++) {
            volatile char *piece = malloc(1 << 20);
            if (!piece) abort();
            for (int at = 0; at < 1 << 20; at += 4096) piece[at] = (char)(i | 1);
        }
    }
    exit(atoi(how));
}

int main(int argc, char **argv) {
    pthread_t thread;
    pthread_create(&thread, NULL, end, argv[argc - 1]);
    pthread_join(thread, NULL);
}
