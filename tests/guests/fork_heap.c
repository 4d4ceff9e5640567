// A forked child may allocate, free and then crash, and its parent's heap is none the worse.
// linkages: pie musl-static
// children: yes
#include "children.h"

static void churn_the_heap(char *inherited) {
    free(inherited);
    for (int i = 1; i <= 8; i++) {
        volatile char *block = realloc(malloc(i * 20000), i * 60000);
        block[0] = block[i * 60000 - 1] = 1;
    }
}

static void the_parent_keeps_its_heap(void) {
    char *block = strcpy(malloc(MIB), "kept");
    pid_t child = MUST(fork());
    if (child == 0) {
        churn_the_heap(block);
        raise(SIGTERM);
    }
    CHECK_EQ(status_of(child), 128 + SIGTERM);
    OK(strcmp(block, "kept"));
    churn_the_heap(block);
}

int main(void) {
    RUN(the_parent_keeps_its_heap());
    RUN(everywhere(the_parent_keeps_its_heap));
}
