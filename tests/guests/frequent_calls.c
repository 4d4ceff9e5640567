// A thread that does nothing but make system calls still takes its signals, and keeps its GS.
// flags: -fexceptions
#include "guest.h"
#include <asm/prctl.h>
#include <unwind.h>

static atomic_bool done;
static atomic_long handled;
static __thread void *volatile caller;

static _Unwind_Reason_Code look_for_caller(struct _Unwind_Context *frame, void *found) {
    *(bool *)found |= (void *)_Unwind_GetIP(frame) == caller;
    return _URC_NO_REASON;
}

HANDLER(unwind) {
    bool found = false;
    _Unwind_Backtrace(look_for_caller, &found);
    CHECK(found);
    handled++;
}

static __attribute__((noinline)) void call_until_done(void) {
    pid_t id = syscall(SYS_gettid);
    caller = __builtin_return_address(0);
    change_mask(SIG_UNBLOCK, SIGUSR1);
    while (!done) CHECK_EQ(gettid(), id);
    change_mask(SIG_BLOCK, SIGUSR1);
}

/* Wherever a signal finds the thread, it is not lost, and its handler can unwind the stack. */
static void calls_under_signals(void) {
    bool found;
    _Unwind_Backtrace(look_for_caller, &found);
    handle(SIGUSR1, unwind, 0);
    change_mask(SIG_BLOCK, SIGUSR1);
    pthread_t thread = start(call_until_done);
    for (long sent = 1; sent <= 300; sent++) {
        OK(pthread_kill(thread, SIGUSR1));
        WAIT_UNTIL(handled == sent);
    }
    done = true;
    join(thread);
}

static void calls_with_gs_at(void *base) {
    void *found;
    pid_t id = syscall(SYS_gettid);
    OK(syscall(SYS_arch_prctl, ARCH_SET_GS, base));
    REPEAT(100) CHECK_EQ(gettid(), id);
    OK(syscall(SYS_arch_prctl, ARCH_GET_GS, &found));
    CHECK(found == base);
}

static void gs_is_the_programs_own(void) {
    char *page = map_pages(1, READ_WRITE);
    calls_with_gs_at(page);
    CHECK(all_bytes_are(page, PAGE, 0));
    calls_with_gs_at((void *)0x4800deadb000);
    calls_with_gs_at(NULL);
}

int main(void) {
    RUN(calls_under_signals());
    RUN(everywhere(gs_is_the_programs_own));
}
