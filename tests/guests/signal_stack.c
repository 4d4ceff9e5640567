// A handler runs on its thread's alternate stack, even when the ordinary one has overflowed.
// linkages: pie musl-static
#include "guest.h"
#include <setjmp.h>

#define STACK_PAGES 32

static __thread stack_t alternate;
static __thread volatile bool ran_on_it;
static __thread sigjmp_buf escape;

static int stack_state(void) {
    stack_t current;
    OK(sigaltstack(NULL, &current));
    return current.ss_flags;
}

static void install_stack(void) {
    CHECK_EQ(stack_state(), SS_DISABLE);
    alternate =
        (stack_t){.ss_sp = map_pages(STACK_PAGES, READ_WRITE), .ss_size = STACK_PAGES * PAGE};
    OK(sigaltstack(&alternate, NULL));
}

HANDLER(look_around) {
    char here;
    sleep_ns(5 * MS);
    ran_on_it = (uintptr_t)&here - (uintptr_t)alternate.ss_sp < alternate.ss_size;
    CHECK_EQ(stack_state() == SS_ONSTACK, ran_on_it);
    if (ran_on_it) CHECK_FAILS(sigaltstack(&alternate, NULL), EPERM);
    if (signal == SIGSEGV) siglongjmp(escape, 1);
}

static bool runs_on_alternate(int signal) {
    OK(raise(signal));
    return ran_on_it;
}

static void used_only_when_asked(long index) {
    (void)index;
    install_stack();
    CHECK(runs_on_alternate(SIGUSR1) && !runs_on_alternate(SIGUSR2));
    OK(sigaltstack(&(stack_t){.ss_flags = SS_DISABLE}, NULL));
    CHECK(!runs_on_alternate(SIGUSR1));
}

static long descend(long depth) {
    volatile long frame[64];
    frame[0] = depth;
    return depth ? descend(depth - 1) + frame[0] : 0;
}

static void *overflow_twice(void *unused) {
    install_stack();
    for (volatile int round = 0; round < 2; round++) {
        ran_on_it = false;
        if (!sigsetjmp(escape, 1)) descend(LONG_MAX);
        CHECK(ran_on_it);
    }
    return unused;
}

static void survives_overflow(void) {
    pthread_attr_t small;
    pthread_t thread;
    OK(pthread_attr_init(&small));
    OK(pthread_attr_setstacksize(&small, STACK_PAGES * PAGE));
    OK(pthread_create(&thread, &small, overflow_twice, NULL));
    join(thread);
}

int main(void) {
    handle(SIGUSR1, look_around, SA_ONSTACK);
    handle(SIGUSR2, look_around, 0);
    handle(SIGSEGV, look_around, SA_ONSTACK);
    RUN(in_parallel(used_only_when_asked));
    REPEAT(THREADS) RUN(survives_overflow());
}
