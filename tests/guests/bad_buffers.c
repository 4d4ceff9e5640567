// A bad buffer costs no data, and a transfer of many megabytes stops exactly where its buffer does.
// memory: 16M
#include "guest.h"
#include <sys/ioctl.h>
#include <sys/uio.h>

#define GOOD (2 * MIB + PAGE)

static char *buffer, *forbidden;

static void a_pipe_keeps_its_data(void) {
    int ends[2], waiting;
    char text[8] = {0};
    OK(pipe(ends));
    write_text(ends[1], "kept");
    CHECK_FAILS(read(ends[0], forbidden, 4), EFAULT);
    CHECK_FAILS(write(ends[1], forbidden, 4), EFAULT);
    OK(ioctl(ends[0], FIONREAD, &waiting));
    CHECK_EQ(waiting, 4);
    CHECK_EQ(read(ends[0], text, sizeof text), 4);
    OK(strcmp(text, "kept"));
}

static void long_transfers_stop_at_the_bad_page(void) {
    int fd = create_file("long");
    memset(buffer, 'x', GOOD);
    CHECK_EQ(write(fd, buffer, 4 * MIB), GOOD);
    CHECK_EQ(lseek(fd, 0, SEEK_CUR), GOOD);
    OK(fcntl(fd, F_SETFL, O_APPEND));
    CHECK_EQ(write(fd, buffer, 4 * MIB), GOOD);
    CHECK_EQ(lseek(fd, 0, SEEK_END), 2 * GOOD);

    memset(buffer, 0, GOOD);
    CHECK_EQ(lseek(fd, 5, SEEK_SET), 5);
    CHECK_FAILS(read(fd, forbidden, 1), EFAULT);
    CHECK_EQ(read(fd, buffer, 4 * MIB), GOOD);
    CHECK_EQ(lseek(fd, 0, SEEK_CUR), 5 + GOOD);
    CHECK(all_bytes_are(buffer, GOOD, 'x'));
    CHECK_EQ(read(MUST(open("/dev/zero", O_RDONLY)), buffer, GOOD), GOOD);
    CHECK(all_bytes_are(buffer, GOOD, 0));
}

static void vectors_keep_their_order_across_megabytes(void) {
    int fd = create_file("vectors");
    char head[3], tail[3];
    memset(buffer, 'v', GOOD);
    struct iovec out[] = {{"abc", 3}, {NULL, 0}, {buffer, GOOD}, {"xyz", 3}};
    CHECK_EQ(pwritev(fd, out, 4, 1), GOOD + 6);
    struct iovec in[] = {{head, 3}, {buffer, GOOD}, {tail, 3}};
    CHECK_EQ(readv(fd, in, 3), GOOD + 6);
    CHECK(!memcmp(head, "\0ab", 3) && !memcmp(tail, "vxy", 3));
    CHECK(buffer[0] == 'c' && all_bytes_are(buffer + 1, GOOD - 1, 'v'));
}

int main(void) {
    buffer = map_pages(4 * MIB / PAGE, PROT_NONE);
    OK(mprotect(buffer, GOOD, READ_WRITE));
    forbidden = buffer + GOOD;
    RUN(everywhere(a_pipe_keeps_its_data));
    RUN(join(start(long_transfers_stop_at_the_bad_page)));
    RUN(join(start(vectors_keep_their_order_across_megabytes)));
}
