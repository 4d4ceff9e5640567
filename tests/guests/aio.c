// POSIX asynchronous I/O, which glibc does with threads of its own and rt_sigqueueinfo.
#include "guest.h"
#include <aio.h>

#define BLOCKS 12

static char blocks[BLOCKS][PAGE];
static struct aiocb requests[BLOCKS];
static int fd;

// A zeroed notification asks for signal 0, which is how most programs leave it.
static struct aiocb *request_for(long block) {
    requests[block] = (struct aiocb){
        .aio_fildes = fd, .aio_buf = blocks[block], .aio_nbytes = PAGE, .aio_offset = block * PAGE};
    return &requests[block];
}

static void finish(struct aiocb *request) {
    while (aio_error(request) == EINPROGRESS)
        aio_suspend(&(const struct aiocb *){request}, 1, NULL);
    CHECK_EQ(aio_return(request), PAGE);
}

static void write_blocks(long index) {
    for (long i = index; i < BLOCKS; i += THREADS) {
        memset(blocks[i], 'a' + i, PAGE);
        OK(aio_write(request_for(i)));
    }
    for (long i = index; i < BLOCKS; i += THREADS) finish(&requests[i]);
}

static sem_t notified;

static void notify_by_thread(union sigval value) { OK(sem_post(value.sival_ptr)); }

HANDLER(notify_by_signal) {
    CHECK_EQ(info->si_code, SI_ASYNCIO);
    notify_by_thread(info->si_value);
}

static void reads_notify(int how) {
    memset(blocks, 0, sizeof blocks);
    for (long i = 0; i < BLOCKS; i++) {
        request_for(i)->aio_sigevent = (struct sigevent){.sigev_notify = how,
                                                         .sigev_signo = SIGRTMIN,
                                                         .sigev_value.sival_ptr = &notified,
                                                         .sigev_notify_function = notify_by_thread};
        OK(aio_read(&requests[i]));
    }
    REPEAT(BLOCKS) OK(RETRYING(sem_wait(&notified)));
    for (long i = 0; i < BLOCKS; i++) {
        finish(&requests[i]);
        CHECK(all_bytes_are(blocks[i], PAGE, 'a' + i));
    }
}

int main(void) {
    fd = create_file("data");
    OK(sem_init(&notified, 0, 0));
    handle(SIGRTMIN, notify_by_signal, SA_RESTART);
    RUN(in_parallel(write_blocks));
    RUN(reads_notify(SIGEV_THREAD));
    RUN(reads_notify(SIGEV_SIGNAL));
}
