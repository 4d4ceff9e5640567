// Calls that wait on a socket for long enough to be moved, saved and restored in the middle.
// A pair is within the job, so no rollback may halt this one.
#include "sockets.h"

#define WORDS 100

static int ends[2];
static atomic_bool has_ended;

static void send_slowly(void) {
    for (long word = 0; word < WORDS; word++) {
        CHECK_EQ(send(ends[1], &word, sizeof word, 0), sizeof word);
        sleep_ns(MS);
    }
}

static void waiting_for_all_gets_each_byte_once(void) {
    pthread_t sender = start(send_slowly);
    long words[WORDS];
    CHECK_EQ(recv(ends[0], words, sizeof words, MSG_WAITALL), sizeof words);
    for (long word = 0; word < WORDS; word++) CHECK_EQ(words[word], word);
    join(sender);
    CHECK_FAILS(recv(ends[0], words, 1, MSG_DONTWAIT), EAGAIN);
}

// If each migration started the time-out again, it would never end.
static void a_time_out_ends(void) {
    static char bytes[MIB];
    set_timeout(ends[0], SO_RCVTIMEO, 100 * MS);
    set_timeout(ends[0], SO_SNDTIMEO, 100 * MS);
    struct timespec deadline = deadline_in(CLOCK_MONOTONIC, 270 * MS);
    CHECK_FAILS(read(ends[0], bytes, 1), EAGAIN);
    write_text(ends[1], "few");
    CHECK_EQ(recv(ends[0], bytes, 10, MSG_WAITALL), 3);
    CHECK(MUST(send(ends[0], bytes, sizeof bytes, 0)) < MIB);
    CHECK(has_passed(CLOCK_MONOTONIC, deadline));
}

HANDLER(do_nothing) {}

static void read_until_interrupted(void) {
    CHECK_FAILS(read(ends[0], &(char){0}, 1), EINTR);
    has_ended = true;
}

static void a_wait_with_a_time_out_is_never_restarted(void) {
    set_timeout(ends[0], SO_RCVTIMEO, 1000000 * MS);
    handle(SIGUSR1, do_nothing, SA_RESTART);
    pthread_t reader = start(read_until_interrupted);
    while (!has_ended) pthread_kill(reader, SIGUSR1), sleep_ns(5 * MS);
    join(reader);
}

static void an_error_is_not_lost_behind_the_last_bytes(void) {
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends));
    write_text(ends[0], "unread");
    write_text(ends[1], "last");
    CHECK_FAILS(recv(ends[0], map_pages(1, PROT_NONE), 4, 0), EFAULT);
    OK(close(ends[1]));
    char bytes[10];
    CHECK_EQ(recv(ends[0], bytes, 4, MSG_WAITALL), 4);
    CHECK_FAILS(recv(ends[0], bytes, sizeof bytes, MSG_WAITALL), ECONNRESET);
}

int main(void) {
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends));
    RUN(join(start(waiting_for_all_gets_each_byte_once)));
    RUN(join(start(a_time_out_ends)));
    RUN(a_wait_with_a_time_out_is_never_restarted());
    RUN(an_error_is_not_lost_behind_the_last_bytes());
}
