// A program can discard its own code, as some do to save memory, and still call its libraries.
// linkages: pie no-pie musl
#include "guest.h"

extern char __executable_start[], etext[];

static void discard_and_call(void) {
    OK(madvise(__executable_start, etext - __executable_start, MADV_DONTNEED));
    CHECK(getpid() > 0);
    char *volatile block = malloc(40000);
    free(block);
}

int main(void) { RUN(everywhere(discard_and_call)); }
