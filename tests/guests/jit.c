// Code written by one thread runs in the others, and so does the code that replaces it.
#include "guest.h"

static char *code;
static int version;

// mov $version, %eax; ret. It crosses a page boundary, so that fetching it needs both pages.
static void emit(void) {
    char *at = code + PAGE - 3;
    version += 0x01010101;
    at[0] = 0xb8;
    memcpy(at + 1, &version, 4);
    at[5] = 0xc3;
}

static void call_it(void) { CHECK_EQ(((int (*)(void))(code + PAGE - 3))(), version); }

static void rewrite_in_place(void) {
    code = map_pages(2, READ_WRITE | PROT_EXEC);
    REPEAT(5) {
        join(start(emit));
        everywhere(call_it);
    }
}

static void write_then_execute(void) {
    REPEAT(5) {
        OK(mprotect(code, 2 * PAGE, READ_WRITE));
        join(start(emit));
        OK(mprotect(code, 2 * PAGE, PROT_READ | PROT_EXEC));
        everywhere(call_it);
    }
}

int main(void) {
    RUN(rewrite_in_place());
    RUN(write_then_execute());
}
