// Pipes block, fill up and end between threads as they do between processes.
// linkages: pie musl-static
#include "guest.h"
#include <sys/ioctl.h>

#define STREAM_BYTES 500000
#define RECORDS_EACH 30

static int ends[2];

static void send_stream(void) {
    char *bytes = malloc(STREAM_BYTES);
    for (long i = 0; i < STREAM_BYTES; i++) bytes[i] = i % 101;
    for (long sent = 0; sent < STREAM_BYTES;)
        sent += MUST(write(ends[1], bytes + sent, STREAM_BYTES - sent));
    OK(close(ends[1]));
}

static void a_stream_arrives_whole(void) {
    char chunk[7001];
    long received = 0;
    OK(pipe(ends));
    pthread_t sender = start(send_stream);
    for (long length; (length = MUST(read(ends[0], chunk, sizeof chunk))) > 0;)
        for (long i = 0; i < length; i++) CHECK_EQ(chunk[i], received++ % 101);
    CHECK_EQ(received, STREAM_BYTES);
    join(sender);
}

static atomic_int arrivals[THREADS];

static void send_or_receive_records(long index) {
    char record[PIPE_BUF];
    REPEAT(RECORDS_EACH) {
        if (index % 2) {
            CHECK_EQ(write(ends[1], memset(record, index, PIPE_BUF), PIPE_BUF), PIPE_BUF);
        } else {
            CHECK_EQ(read(ends[0], record, PIPE_BUF), PIPE_BUF);
            CHECK(all_bytes_are(record, PIPE_BUF, record[0]));
            arrivals[(int)record[0]]++;
        }
    }
}

static void records_never_interleave(void) {
    OK(pipe(ends));
    in_parallel(send_or_receive_records);
    for (int i = 1; i < THREADS; i += 2) CHECK_EQ(arrivals[i], RECORDS_EACH);
}

static void nonblocking_ends_say_so(void) {
    char block[PIPE_BUF] = {0};
    int accepted = 0, queued;
    OK(pipe2(ends, O_NONBLOCK | O_CLOEXEC));
    CHECK_FAILS(read(ends[0], block, 1), EAGAIN);
    while (write(ends[1], block, PIPE_BUF) == PIPE_BUF) accepted += PIPE_BUF;
    CHECK_EQ(errno, EAGAIN);
    OK(ioctl(ends[0], FIONREAD, &queued));
    CHECK_EQ(queued, accepted);
    CHECK_FAILS(lseek(ends[0], 0, SEEK_SET), ESPIPE);
}

static __thread volatile int broken_pipes;

HANDLER(count_broken_pipe) { broken_pipes++; }

static void the_writer_gets_sigpipe(void) {
    handle(SIGPIPE, count_broken_pipe, 0);
    OK(pipe(ends));
    OK(close(ends[0]));
    CHECK_FAILS(write(ends[1], "x", 1), EPIPE);
    CHECK_EQ(broken_pipes, 1);
}

int main(void) {
    RUN(a_stream_arrives_whole());
    RUN(records_never_interleave());
    RUN(everywhere(nonblocking_ends_say_so));
    RUN(everywhere(the_writer_gets_sigpipe));
}
