// A table that asked for huge pages is rewritten until its input ends. One store after a checkpoint
// makes 2 MiB of it writable, and the stores that follow must not be missed.
#include <assert.h>
#include <poll.h>
#include <stdio.h>
#include <sys/mman.h>

enum { PAGE = 4096, SIZE = 9 << 20 };

static void rewrite(long round, char *table) {
    // A kernel without huge pages refuses.
    madvise(table, SIZE, MADV_HUGEPAGE);
    // In no order that a prefetch could follow.
    for (long step = 0; step < SIZE / PAGE; step++) {
        long at = step * 1237 % (SIZE / PAGE) * PAGE, *word = (long *)(table + at);
        assert(*word == round * at);
        *word += at;
    }
}

int main(void) {
    char *table = mmap(NULL, SIZE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    long round = 0;
    rewrite(round++, table);
    fputs("ready\n", stdout), fflush(stdout);
    while (poll(&(struct pollfd){.fd = 0, .events = POLLIN}, 1, 2) == 0) rewrite(round++, table);
    rewrite(round, table);
}
