// Threads that need nothing from anyone, and so run for as long as their node lets them. Each
// counts in a page of its own, which an observer reads through /proc/PID/mem even if the node is
// cut off.
#include "ledger.h"
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

// Far enough apart that no read-ahead takes one with another.
enum { SPACING = 16 << 20, REST_US = 2000 };

static void *beat_without_rest(void *counter) {
    for (;;) ++*(volatile uint64_t *)counter;
    return NULL;
}

static void *beat_between_calls(void *counter) {
    for (;; gettid()) ++*(volatile uint64_t *)counter;
    return NULL;
}

static void *beat(void *counter) {
    for (;; usleep(REST_US)) ++*(volatile uint64_t *)counter;
    return NULL;
}

void start_pulses(int count, enum pace pace) {
    void *(*const bodies[])(void *) = {
        [RESTING] = beat, [SPINNING] = beat_without_rest, [CALLING] = beat_between_calls};
    sigset_t all, before;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, &before);
    for (int i = 0; i < count; i++) {
        char *counter = (char *)map(SPACING) + SPACING / 2;
        pthread_t thread;
        EXPECT(pthread_create(&thread, NULL, bodies[pace], counter) == 0);
        dprintf(STDERR_FILENO, "ledger pulse %zx\n", (size_t)counter);
    }
    pthread_sigmask(SIG_SETMASK, &before, NULL);
}
