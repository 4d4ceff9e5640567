// The first thread's stack ends at its limit, follows a raised one, and can be made executable.
// linkages: pie static
#include "faults.h"
#include <sys/resource.h>

static void store_from(char *place, enum fault expected) {
    CHECK_EQ(attempt(STORE, place), expected);
}

static void set_limit(long bytes) {
    struct rlimit limit;
    OK(getrlimit(RLIMIT_STACK, &limit));
    limit.rlim_cur = bytes;
    OK(setrlimit(RLIMIT_STACK, &limit));
}

static void ends_at_the_limit(char *near_top) {
    store_from(near_top - MIB, NO_FAULT);
    store_from(near_top - 3 * MIB, UNMAPPED);
}

static void follows_a_raised_limit(char *near_top) {
    set_limit(6 * MIB);
    store_from(near_top - 5 * MIB, NO_FAULT);
    store_from(near_top - 7 * MIB, UNMAPPED);
}

// What glibc does for a library that needs it: one call at the top changes all that is below.
static void becomes_executable(char *near_top) {
    char *code = near_top - MIB, *top_page = (char *)((uintptr_t)near_top & -PAGE);
    *(volatile char *)code = (char)0xc3;
    CHECK_EQ(attempt(EXECUTE, code), FORBIDDEN);
    OK(mprotect(top_page, PAGE, READ_WRITE | PROT_EXEC | PROT_GROWSDOWN));
    CHECK_EQ(attempt(EXECUTE, code), NO_FAULT);
    CHECK_FAILS(mprotect(map_pages(1, READ_WRITE), PAGE, PROT_READ | PROT_GROWSDOWN), EINVAL);
}

int main(int argc, char **argv) {
    if (argc == 1) {
        set_limit(2 * MIB);
        MUST(execl(argv[0], argv[0], "again", NULL));
    }
    char *near_top = __builtin_frame_address(0);
    RUN(ends_at_the_limit(near_top));
    RUN(follows_a_raised_limit(near_top));
    RUN(becomes_executable(near_top));
}
