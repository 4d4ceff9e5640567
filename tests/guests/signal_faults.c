// A program's own fault handlers see its faults and no others, and may repair them, edit the
// interrupted registers, or jump away.
// linkages: pie musl-static
#include "faults.h"
#include <ucontext.h>

#define PAGES_EACH 10

static __thread volatile int faults;
static char *lazy;
static int fd;

HANDLER(unprotect) {
    faults++;
    OK(mprotect((void *)((uintptr_t)info->si_addr & -PAGE), PAGE, READ_WRITE));
}

// As a garbage collector's write barrier does. The counter moves between nodes all the while,
// and none of that may reach the handler.
static void retry_after_repair(long index) {
    static atomic_long shared;
    for (long page = index; page < THREADS * PAGES_EACH; page += THREADS) {
        volatile char *byte = lazy + page * PAGE + 5;
        ++*byte;
        shared++;
        CHECK_EQ(*byte, 1);
    }
    CHECK_EQ(faults, PAGES_EACH);
}

HANDLER(extend_file) {
    CHECK_EQ(info->si_code, BUS_ADRERR);
    faults++;
    write_text(fd, "grown");
}

static void retry_after_the_file_grows(void) {
    fd = create_file("short");
    volatile char *view = MUST(mmap(NULL, PAGE, PROT_READ, MAP_PRIVATE, fd, 0));
    handle(SIGBUS, extend_file, 0);
    CHECK_EQ(*view, 'g');
    CHECK_EQ(faults, 1);
    OK(munmap((void *)view, PAGE));
}

// Resumes at the address in rbx, with the signal in rax and twice the old value in xmm0.
HANDLER(skip_instruction) {
    mcontext_t *machine = &((ucontext_t *)context)->uc_mcontext;
    sleep_ns(MS);
    machine->gregs[REG_RIP] = machine->gregs[REG_RBX];
    machine->gregs[REG_RAX] = signal;
    machine->fpregs->_xmm[0].element[0] *= 2;
    sigaddset(&((ucontext_t *)context)->uc_sigmask, SIGUSR1);
}

#define RAISES(instruction, expected)                                                              \
    do {                                                                                           \
        long signal = 0, doubled = 21;                                                             \
        handle(expected, skip_instruction, 0);                                                     \
        __asm__ volatile("lea 1f(%%rip), %%rbx; movq %1, %%xmm0;" instruction                      \
                         "; 1: movq %%xmm0, %1"                                                    \
                         : "+a"(signal), "+c"(doubled)                                             \
                         :                                                                         \
                         : "rbx", "rdx", "xmm0", "memory");                                        \
        CHECK(signal == expected && doubled == 42 && is_blocked(SIGUSR1));                         \
        change_mask(SIG_UNBLOCK, SIGUSR1);                                                         \
    } while (0)

static void edits_to_the_context_take_effect(long index) {
    (void)index;
    RAISES("mov (%%rax), %%rax", SIGSEGV);
    RAISES("hlt", SIGSEGV);
    RAISES("ud2", SIGILL);
    RAISES("div %%rax", SIGFPE);
    RAISES("int3", SIGTRAP);
}

static void jump_out_again_and_again(long index) {
    REPEAT(200) CHECK_EQ(attempt(STORE, (char *)NULL + index), UNMAPPED);
    CHECK(!is_blocked(SIGSEGV));
}

int main(void) {
    lazy = map_pages(THREADS * PAGES_EACH, PROT_READ);
    handle(SIGSEGV, unprotect, 0);
    handle(SIGBUS, jump_out, 0);
    RUN(in_parallel(retry_after_repair));
    RUN(in_parallel(edits_to_the_context_take_effect));
    RUN(in_parallel(jump_out_again_and_again));
    RUN(everywhere(retry_after_the_file_grows));
}
