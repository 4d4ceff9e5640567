// Cancellation reaches a thread wherever it is blocked, and runs its clean-up.
// linkages: pie static musl-static
#include "guest.h"
#include <poll.h>

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static atomic_int started, cleaned;
static int silent[2];

static void unlock(void *held) { OK(pthread_mutex_unlock(held)); }

static void in_condvar(void) {
    static pthread_cond_t never = PTHREAD_COND_INITIALIZER;
    OK(pthread_mutex_lock(&mutex));
    pthread_cleanup_push(unlock, &mutex);
    for (;;) pthread_cond_wait(&never, &mutex);
    pthread_cleanup_pop(0);
}

static void in_semaphore(void) {
    sem_t never;
    OK(sem_init(&never, 0, 0));
    sem_wait(&never);
}

static void in_sleep(void) { sleep(1000); }

static void in_read(void) { MUST(read(silent[0], &(char){0}, 1)); }

static void in_poll(void) { poll(&(struct pollfd){.fd = silent[0], .events = POLLIN}, 1, -1); }

static void at_a_test(void) {
    for (;;) pthread_testcancel();
}

static void while_computing(void) {
    OK(pthread_setcanceltype(PTHREAD_CANCEL_ASYNCHRONOUS, NULL));
    for (;;) __builtin_ia32_pause();
}

static void count_clean_up(void *unused) { (void)unused, cleaned++; }

static void *victim(void *block) {
    pthread_cleanup_push(count_clean_up, NULL);
    started++;
    call_plain(block);
    pthread_cleanup_pop(0);
    return NULL;
}

// The pauses vary, so that the request arrives both before and after the victim blocks.
static void cancels(void (*block)(void)) {
    started = cleaned = 0;
    for (int round = 0; round < THREADS; round++) {
        pthread_t thread = spawn(victim, block);
        WAIT_UNTIL(started > round);
        sleep_ns(round * MS);
        OK(pthread_cancel(thread));
        CHECK_EQ(join(thread), PTHREAD_CANCELED);
        CHECK_EQ(cleaned, round + 1);
    }
}

static atomic_bool disabled, requested, survived;

static void put_it_off(void) {
    OK(pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, NULL));
    disabled = true;
    WAIT_UNTIL(requested);
    sleep_ns(10 * MS);
    survived = true;
    OK(pthread_setcancelstate(PTHREAD_CANCEL_ENABLE, NULL));
    pthread_testcancel();
}

static void waits_while_disabled(void) {
    pthread_t thread = start(put_it_off);
    WAIT_UNTIL(disabled);
    OK(pthread_cancel(thread));
    requested = true;
    CHECK_EQ(join(thread), PTHREAD_CANCELED);
    CHECK(survived);
}

static void cancelled_readers_take_nothing(void) {
    write_text(silent[1], "x");
    CHECK_EQ(read(silent[0], &(char){0}, 1), 1);
}

int main(void) {
    OK(pipe(silent));
    RUN(cancels(in_condvar));
    RUN(cancels(in_semaphore));
    RUN(cancels(in_sleep));
    RUN(cancels(in_read));
    RUN(cancels(in_poll));
    RUN(cancels(at_a_test));
    RUN(cancels(while_computing));
    RUN(waits_while_disabled());
    RUN(cancelled_readers_take_nothing());
}
