/* Random numbers, and the end of the program at its first violation. */
#include "memtest.h"

#include <errno.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

__thread struct thread *current;

uint64_t mix(uint64_t a, uint64_t b) {
    uint64_t bits = (a + 1) * 0x9e3779b97f4a7c15 + b;
    for (int round = 0; round < 3; round++)
        bits = (bits ^ bits >> 29) * 0xbf58476d1ce4e5b9;
    return bits ^ bits >> 32;
}

uint64_t below(uint64_t *random, uint64_t limit) { return mix(0, ++*random) % limit; }

/* One thread misbehaves, and only now and then, as a real fault would. */
bool sabotaged(struct thread *self, enum sabotage sabotage) {
    return options.sabotage == sabotage && self->index == 0 && below(&self->random, 64) == 0;
}

int scratch_file(void) {
    const char *directory = getenv("TMPDIR");
    char path[4096];
    snprintf(path, sizeof path, "%s/memtest-XXXXXX", directory ? directory : "/tmp");
    int file = mkstemp(path);
    require(file >= 0 && unlink(path) == 0, "mkstemp");
    return file;
}

void require(bool succeeded, const char *call) {
    if (!succeeded)
        violation("failed call", NULL, "%s failed or fell short; errno is \"%s\"", call,
                  strerror(errno));
}

void violation(const char *kind, const void *address, const char *format, ...) {
    static bool reported;
    while (__atomic_exchange_n(&reported, true, __ATOMIC_SEQ_CST))
        sleep(1);
    /* Not through stderr's lock, which the faulty memory may hold. */
    dprintf(2, "memtest: VIOLATION: %s\n  seed %lu, %d threads", kind, options.seed,
            options.threads);
    if (current)
        dprintf(2, "; thread %d at its step %lu, %s", current->index, current->steps,
                current->doing);
    uintptr_t at = (uintptr_t)address;
    if (address)
        dprintf(2, "\n  address %p: byte %lu of page %lu of its extent", address, at % PAGE,
                at % EXTENT / PAGE);
    va_list arguments;
    va_start(arguments, format);
    dprintf(2, "\n  ");
    vdprintf(2, format, arguments);
    dprintf(2, "\n");
    _exit(1);
}
