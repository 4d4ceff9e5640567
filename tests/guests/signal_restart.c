// A handler ends a blocking call with EINTR, unless SA_RESTART applies to that call.
// linkages: pie static
#include "guest.h"
#include <poll.h>

static int ends[2];
static sem_t semaphore;
static atomic_int runs;
static atomic_bool returned;

HANDLER(count) { runs++; }

static long reading(void) { return read(ends[0], &(char){0}, 1); }

static long waiting(void) { return sem_wait(&semaphore); }

static long polling(void) { return poll(&(struct pollfd){ends[0], POLLIN, 0}, 1, -1); }

static long pausing(void) { return pause(); }

static long sleeping(void) {
    struct timespec left = {0};
    long result = nanosleep(&(struct timespec){1000, 0}, &left);
    CHECK(left.tv_sec > 0 && left.tv_sec <= 1000);
    return result;
}

static void *block(void *call) {
    long error = ((long (*)(void))call)() == -1 ? errno : 0;
    returned = true;
    return (void *)error;
}

static pthread_t start_blocking(long (*call)(void), int flags) {
    returned = runs = 0;
    handle(SIGUSR1, count, flags);
    return spawn(block, call);
}

// A signal that comes before the call begins interrupts nothing, so keep sending.
static void is_interrupted(long (*call)(void), int flags) {
    REPEAT(THREADS) {
        pthread_t thread = start_blocking(call, flags);
        for (long pause = MS; !returned; pause += MS) {
            pthread_kill(thread, SIGUSR1);
            sleep_ns(pause);
        }
        CHECK_EQ(join(thread), EINTR);
        CHECK(runs > 0);
    }
}

static void is_restarted(long (*call)(void)) {
    REPEAT(THREADS) {
        pthread_t thread = start_blocking(call, SA_RESTART);
        for (int sent = 1; sent <= 4; sent++) {
            sleep_ns(2 * MS);
            OK(pthread_kill(thread, SIGUSR1));
            WAIT_UNTIL(runs == sent || returned);
        }
        CHECK(!returned);
        if (call == reading) write_text(ends[1], "x");
        else OK(sem_post(&semaphore));
        OK(join(thread));
    }
}

#define BYTES 100

static void read_every_byte(void) {
    for (char expected = 0, byte; expected < BYTES; expected++) {
        CHECK_EQ(RETRYING(read(ends[0], &byte, 1)), 1);
        CHECK_EQ(byte, expected);
    }
}

static void an_interrupted_read_loses_nothing(void) {
    handle(SIGUSR1, count, 0);
    pthread_t reader = start(read_every_byte);
    for (char byte = 0; byte < BYTES; byte++) {
        OK(pthread_kill(reader, SIGUSR1));
        CHECK_EQ(write(ends[1], &byte, 1), 1);
        sleep_ns(byte * 3000);
    }
    join(reader);
}

int main(void) {
    OK(pipe(ends));
    OK(sem_init(&semaphore, 0, 0));
    RUN(is_interrupted(reading, 0));
    RUN(is_interrupted(waiting, 0));
    RUN(is_interrupted(polling, SA_RESTART));
    RUN(is_interrupted(pausing, SA_RESTART));
    RUN(is_interrupted(sleeping, SA_RESTART));
    RUN(is_restarted(reading));
    RUN(is_restarted(waiting));
    RUN(an_interrupted_read_loses_nothing());
}
