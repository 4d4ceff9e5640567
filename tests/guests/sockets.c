// TCP, UDP and Unix sockets, with each end in another thread.
// linkages: pie musl-static
// network: yes
// memory: 16M
#include "sockets.h"
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/sendfile.h>

static struct address server;
static int listener, accepted;
static atomic_int interruptions;

static void echo_one(long index) {
    (void)index;
    struct address peer, again;
    int fd = MUST(accept4(listener, INTO(peer), SOCK_CLOEXEC));
    CHECK_EQ(fcntl(fd, F_GETFD), FD_CLOEXEC);
    OK(getpeername(fd, INTO(again)));
    CHECK(peer.length == again.length && !memcmp(&peer, &again, peer.length));
    char bytes[4096];
    for (long count; (count = MUST(read(fd, bytes, sizeof bytes)));)
        CHECK_EQ(write(fd, bytes, count), count);
    OK(close(fd));
}

static void hear_echoes(long index) {
    int fd = connected_to(server, SOCK_STREAM);
    for (long round = 0; round < 20; round++) {
        long sent = index * 1000 + round, back;
        CHECK_EQ(send(fd, &sent, sizeof sent, 0), sizeof sent);
        CHECK_EQ(recv(fd, &back, sizeof back, MSG_WAITALL), sizeof back);
        CHECK_EQ(back, sent);
    }
    OK(shutdown(fd, SHUT_WR));
    CHECK_EQ(read(fd, &index, 1), 0);
    OK(close(fd));
}

static void listen_at(struct address address) {
    server = address;
    listener = bound_to(&server, SOCK_STREAM);
    OK(listen(listener, THREADS));
}

static void every_thread_converses(struct address address) {
    struct team servers;
    listen_at(address);
    start_team(&servers, echo_one);
    in_parallel(hear_echoes);
    join_team(&servers);
    OK(close(listener));
}

static void a_name_is_made_where_the_program_is(void) {
    OK(mkdir("inner", 0700));
    OK(chdir("inner"));
    umask(027);
    every_thread_converses(named("door"));
    CHECK(!strcmp(server.un.sun_path, "door"));
    struct stat status;
    OK(stat("../inner/door", &status));
    CHECK_EQ(status.st_mode, S_IFSOCK | 0750);
    int fd = MUST(socket(AF_UNIX, SOCK_STREAM, 0));
    CHECK_FAILS(bind(fd, AT(server)), EADDRINUSE);
    CHECK_FAILS(connect(fd, AT(server)), ECONNREFUSED);
    OK(unlink("door"));
    CHECK_FAILS(connect(fd, AT(server)), ENOENT);
    OK(close(fd));
}

// It is larger than the kernel's buffers, and than one of our messages.
#define LONG (5 * MIB)

static void send_long(void) {
    int fd = connected_to(server, SOCK_STREAM);
    uint32_t *words = malloc(LONG);
    for (long i = 0; i < LONG / 4; i++) words[i] = i;
    CHECK_EQ(send(fd, words, LONG, 0), LONG);
    OK(close(fd));
}

static void a_long_transfer_is_whole(void) {
    listen_at(loopback(0));
    pthread_t sender = start(send_long);
    int fd = MUST(accept(listener, NULL, NULL));
    uint32_t *words = malloc(LONG + 1);
    sleep_ns(30 * MS);
    CHECK_EQ(recv(fd, words, LONG + 1, MSG_WAITALL), LONG);
    for (long i = 0; i < LONG / 4; i++) CHECK_EQ(words[i], i);
    join(sender);
    OK(close(fd) | close(listener));
}

// The backlog is full, so the next connection waits a second for its packet to be sent again.
static void accept_late(void) {
    sleep_ns(50 * MS);
    OK(close(MUST(accept(listener, NULL, NULL))));
    accepted = MUST(accept(listener, NULL, NULL));
}

static void a_slow_connection_is_made_once(void) {
    listen_at(loopback(0));
    OK(listen(listener, 0));
    int first = connected_to(server, SOCK_STREAM);
    pthread_t acceptor = start(accept_late);
    int second = connected_to(server, SOCK_STREAM);
    join(acceptor);
    write_text(second, "second");
    expect_text(accepted, "second");
    CHECK_EQ(poll(&(struct pollfd){listener, POLLIN, 0}, 1, 0), 0);
    OK(close(first) | close(second) | close(accepted) | close(listener));
}

static void nothing_need_block(void) {
    listen_at(loopback(0));
    int fd = MUST(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0)), value = 1;
    socklen_t length = sizeof value;
    OK(setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &value, length));
    CHECK_FAILS(connect(fd, AT(server)), EINPROGRESS);
    CHECK_EQ(poll(&(struct pollfd){fd, POLLOUT, 0}, 1, -1), 1);
    OK(getsockopt(fd, SOL_SOCKET, SO_ERROR, &value, &length));
    CHECK_EQ(value, 0);
    CHECK_FAILS(recv(fd, &value, 1, MSG_WAITALL), EAGAIN);

    int other = MUST(accept(listener, NULL, NULL)), set = MUST(epoll_create1(0));
    struct epoll_event event = {EPOLLIN | EPOLLET, {.u64 = 7}};
    OK(epoll_ctl(set, EPOLL_CTL_ADD, fd, &event));
    int file = create_file("sent");
    write_text(file, "from a file");
    CHECK_EQ(sendfile(other, file, &(off_t){0}, 99), 11);
    CHECK_EQ(epoll_wait(set, &event, 1, -1), 1);
    OK(ioctl(fd, FIONREAD, &value));
    CHECK_EQ(value, 11);
    expect_text(fd, "from a file");

    OK(setsockopt(other, SOL_SOCKET, SO_LINGER, &(struct linger){1, 0}, sizeof(struct linger)));
    OK(close(other) | close(listener));
    fd_set readable;
    FD_ZERO(&readable);
    FD_SET(fd, &readable);
    CHECK_EQ(select(fd + 1, &readable, NULL, NULL, NULL), 1);
    CHECK_FAILS(read(fd, &value, 1), ECONNRESET);
    CHECK_FAILS(send(fd, "x", 1, MSG_NOSIGNAL), EPIPE);
    OK(close(fd) | close(set) | close(file));
    fd = MUST(socket(AF_INET, SOCK_STREAM, 0));
    CHECK_FAILS(connect(fd, AT(server)), ECONNREFUSED);
    OK(close(fd));
}

static void datagrams_keep_their_bounds_and_senders(void) {
    struct address here = loopback(0), there = loopback(0), sender;
    int from = bound_to(&here, SOCK_DGRAM), to = bound_to(&there, SOCK_DGRAM);
    OK(setsockopt(to, IPPROTO_IP, IP_PKTINFO, &(int){1}, sizeof(int)));
    CHECK_EQ(sendto(from, "abcdef", 6, 0, AT(there)), 6);
    char bytes[2][4] = {0}, control[64];
    CHECK_EQ(recvfrom(to, bytes, 2, MSG_PEEK | MSG_TRUNC, INTO(sender)), 6);
    CHECK_EQ(sender.in.sin_port, here.in.sin_port);
    struct iovec parts[2] = {{bytes[0], 2}, {bytes[1], 3}};
    struct msghdr header = {.msg_iov = parts, .msg_iovlen = 2, .msg_control = control};
    header.msg_controllen = sizeof control;
    CHECK_EQ(recvmsg(to, &header, 0), 5);
    CHECK(!strcmp(bytes[0], "ab") && !strcmp(bytes[1], "cde") && header.msg_flags == MSG_TRUNC);
    CHECK_EQ(CMSG_FIRSTHDR(&header)->cmsg_type, IP_PKTINFO);

    OK(connect(from, AT(there)));
    struct mmsghdr batch[3] = {0};
    for (int i = 0; i < 3; i++)
        batch[i].msg_hdr = (struct msghdr){.msg_iov = &parts[i % 2], .msg_iovlen = 1};
    CHECK_EQ(sendmmsg(from, batch, 2, 0), 2);
    CHECK_EQ(recvmmsg(to, batch, 2, 0, NULL), 2);
    CHECK(batch[0].msg_len == 2 && batch[1].msg_len == 3);
    CHECK_EQ(write(from, "", 0), 0);
    CHECK_EQ(recvmmsg(to, batch, 3, MSG_WAITFORONE, NULL), 1);
    CHECK_EQ(batch[0].msg_len, 0);
    CHECK_FAILS(send(from, map_pages(512, PROT_READ), 2 * MIB, 0), EMSGSIZE);
    OK(close(from) | close(to));
}

HANDLER(count_interruption) { interruptions++; }

static void accept_until_interrupted(void) {
    CHECK_FAILS(accept(listener, NULL, NULL), EINTR);
    accepted = -1;
}

static void accept_through_interruptions(void) { accepted = MUST(accept(listener, NULL, NULL)); }

static void a_handler_ends_a_wait_unless_it_asks_for_a_restart(void) {
    listen_at(loopback(0));
    handle(SIGUSR1, count_interruption, 0);
    pthread_t waiter = start(accept_until_interrupted);
    while (*(volatile int *)&accepted != -1) pthread_kill(waiter, SIGUSR1), sleep_ns(5 * MS);
    join(waiter);
    handle(SIGUSR1, count_interruption, SA_RESTART);
    waiter = start(accept_through_interruptions);
    REPEAT(5) pthread_kill(waiter, SIGUSR1), sleep_ns(2 * MS);
    int fd = connected_to(server, SOCK_STREAM);
    join(waiter);
    OK(close(fd) | close(accepted) | close(listener));
}

int main(void) {
    RUN(every_thread_converses(loopback(0)));
    RUN(a_name_is_made_where_the_program_is());
    RUN(a_long_transfer_is_whole());
    RUN(a_slow_connection_is_made_once());
    RUN(everywhere(nothing_need_block));
    RUN(everywhere(datagrams_keep_their_bounds_and_senders));
    RUN(a_handler_ends_a_wait_unless_it_asks_for_a_restart());
}
