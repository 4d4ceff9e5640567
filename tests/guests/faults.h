// Tries an access and tells how it faulted, by jumping out of the guest's own handler.
#pragma once

#include "guest.h"
#include <setjmp.h>

enum access { LOAD, STORE, EXECUTE };
enum fault { NO_FAULT, UNMAPPED, FORBIDDEN, PAST_END_OF_FILE };

static __thread sigjmp_buf fault_return;
static __thread siginfo_t fault_seen;

HANDLER(jump_out) {
    fault_seen = *info;
    siglongjmp(fault_return, 1);
}

static inline enum fault classify(const siginfo_t *info) {
    if (info->si_signo == SIGSEGV && info->si_code == SEGV_MAPERR) return UNMAPPED;
    if (info->si_signo == SIGSEGV && info->si_code == SEGV_ACCERR) return FORBIDDEN;
    if (info->si_signo == SIGBUS && info->si_code == BUS_ADRERR) return PAST_END_OF_FILE;
    FAIL("unexpected signal %d, code %d", info->si_signo, info->si_code);
}

// A STORE that succeeds leaves the byte as it was.
static __attribute__((unused)) enum fault attempt(enum access access, void *address) {
    handle(SIGSEGV, jump_out, 0);
    handle(SIGBUS, jump_out, 0);
    if (sigsetjmp(fault_return, 1)) {
        CHECK_EQ(fault_seen.si_addr, address);
        return classify(&fault_seen);
    }
    if (access == LOAD) (void)*(volatile char *)address;
    if (access == STORE) __asm__ volatile("lock addb $0, (%0)" : : "r"(address) : "memory", "cc");
    if (access == EXECUTE) ((void (*)(void))address)();
    return NO_FAULT;
}
