// A thread that is cancelled while it reads the clock runs its clean-up.
// flags: -fexceptions
#include "guest.h"

static volatile int is_held;

static void release(int *guard) { is_held = *guard; }

static void poll_clock(void) {
    struct timespec time;
    for (is_held = 1;;) clock_gettime(CLOCK_REALTIME, &time);
}

static void (*volatile step)(void) = poll_clock;

static void *work(void *unused) {
    int guard __attribute__((cleanup(release))) = 0;
    OK(pthread_setcanceltype(PTHREAD_CANCEL_ASYNCHRONOUS, NULL));
    step();
    return unused;
}

int main(void) {
    for (int round = 0; round < 30; round++) {
        pthread_t thread = spawn(work, NULL);
        while (!is_held) usleep(1000);
        OK(pthread_cancel(thread));
        OK(pthread_join(thread, NULL));
        CHECK(!is_held);
    }
}
