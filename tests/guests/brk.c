// There is one program break, and memory given back through it returns as zeroes.
// linkages: pie no-pie static static-pie
#include "faults.h"

static char *base, *top;

static void grow(void) {
    CHECK_EQ(syscall(SYS_brk, 0), top);
    CHECK_EQ(syscall(SYS_brk, top + 2 * PAGE), top + 2 * PAGE);
    CHECK(all_bytes_are(base, top - base, 'b') && all_bytes_are(top, 2 * PAGE, 0));
    memset(top, 'b', 2 * PAGE);
    top += 2 * PAGE;
}

static void see_it_gone(void) { CHECK_EQ(attempt(LOAD, base), UNMAPPED); }

static void grows_and_shrinks(void) {
    everywhere(grow);
    CHECK_EQ(syscall(SYS_brk, top = base), base);
    everywhere(see_it_gone);
}

static void an_impossible_break_changes_nothing(void) {
    CHECK_EQ(syscall(SYS_brk, 1L << 60), top);
    CHECK_EQ(syscall(SYS_brk, PAGE), top);
}

int main(void) {
    // From here on, malloc has all that it needs and leaves the break alone.
    free(strdup("make the heap"));
    base = top = (char *)((syscall(SYS_brk, 0) + PAGE - 1) & -PAGE);
    CHECK_EQ(syscall(SYS_brk, base), base);
    REPEAT(2) RUN(grows_and_shrinks());
    RUN(an_impossible_break_changes_nothing());
}
