// Pipes, socket pairs, eventfds, epoll sets, and descriptors by the thousand.
#include "inventory.h"
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/resource.h>
#include <sys/socket.h>

enum { LARGEST_PIECE = 100000 };

// Bytes on their way to one end.
typedef struct {
    uint64_t seed, sent, received;
} Flow;

// An end that has been closed is -1. Only a socket's second end is sent anything.
typedef struct {
    int ends[2];
    Flow flows[2];
    bool is_stream, is_socket;
} Channel;

static void send_some(Channel *channel, int to) {
    static char bytes[LARGEST_PIECE];
    Flow *flow = &channel->flows[to];
    long piece = ONE_OF(1, 300, PAGE, 20000, 32768, LARGEST_PIECE);
    for (long left = ONE_OF(0, 1, 300); left > 0 && channel->ends[!to] >= 0; left--) {
        fill_from(bytes, piece, flow->seed, flow->sent);
        long count = write(channel->ends[!to], bytes, piece);
        if (count < 0) return;
        flow->sent += count;
    }
}

static long receive_some(Channel *channel, int at, long most) {
    static char bytes[LARGEST_PIECE], right[LARGEST_PIECE];
    Flow *flow = &channel->flows[at];
    long count = read(channel->ends[at], bytes, most);
    if (count <= 0) return EXPECT(flow->received == flow->sent), 0;
    fill_from(right, count, flow->seed, flow->received);
    flow->received += count;
    EXPECT(!memcmp(bytes, right, count) && flow->received <= flow->sent);
    return count;
}

static void change_channel(void *item) {
    Channel *channel = item;
    for (int at = 0; at <= channel->is_socket && channel->is_stream; at++) {
        if (channel->ends[at] >= 0 && coin()) receive_some(channel, at, ONE_OF(1, 5000));
        send_some(channel, at);
    }
    int *end = &channel->ends[below(2)];
    if (*end < 0 || below(4)) return;
    if (channel->is_socket && coin()) MUST(shutdown(*end, ONE_OF(SHUT_RD, SHUT_WR, SHUT_RDWR)));
    else MUST(close(*end)), *end = -1;
}

static Channel *new_channel(void) {
    Channel *channel = NEW(Channel);
    channel->flows[0].seed = below(1L << 62), channel->flows[1].seed = below(1L << 62);
    return channel;
}

static void *make_pipe(const Place *place) {
    (void)place;
    Channel *channel = new_channel();
    channel->is_stream = true;
    MUST(pipe2(channel->ends, O_NONBLOCK | ONE_OF(0, O_CLOEXEC)));
    fcntl(channel->ends[0], F_SETPIPE_SZ, ONE_OF(PAGE, 1 << 16, 1 << 20));
    change_channel(channel);
    return channel;
}

// Datagrams that wait would put off every checkpoint, so those sockets stay empty.
static void *make_socket(const Place *place) {
    (void)place;
    Channel *channel = new_channel();
    int type = ONE_OF(SOCK_STREAM, SOCK_STREAM, SOCK_STREAM, SOCK_DGRAM, SOCK_SEQPACKET);
    channel->is_socket = true, channel->is_stream = type == SOCK_STREAM;
    MUST(socketpair(AF_UNIX, type | SOCK_NONBLOCK, 0, channel->ends));
    change_channel(channel);
    return channel;
}

static void observe_channel(void *item) {
    Channel *channel = item;
    for (int *end = channel->ends; end < channel->ends + 2; end++) {
        if (*end < 0) continue;
        note_descriptor(*end), note_name(*end, "");
        if (!channel->is_socket) note("capacity %d", fcntl(*end, F_GETPIPE_SZ));
        else if (channel->is_stream) note("sending gives %ld", send(*end, "", 0, MSG_NOSIGNAL));
    }
}

static void give_up_channel(void *item) {
    Channel *channel = item;
    for (int at = 0; at < 2; at++) {
        if (channel->ends[at] < 0) continue;
        while (receive_some(channel, at, LARGEST_PIECE)) continue;
        MUST(close(channel->ends[at]));
    }
}

const Kind pipe_kind = {"pipe", make_pipe, observe_channel, change_channel, give_up_channel};
const Kind socket_kind = {"socket", make_socket, observe_channel, change_channel, give_up_channel};

typedef struct {
    int fd;
    uint64_t count;
    bool is_semaphore;
} Counter;

static void *make_counter(const Place *place) {
    (void)place;
    Counter *counter = NEW(Counter);
    *counter = (Counter){.count = ONE_OF(0, 1, 2, 1L << 32, -2), .is_semaphore = coin()};
    counter->fd = MUST(eventfd(0, EFD_NONBLOCK | (counter->is_semaphore ? EFD_SEMAPHORE : 0)));
    MUST(eventfd_write(counter->fd, counter->count));
    return counter;
}

static void observe_counter(void *item) { note_descriptor(((Counter *)item)->fd); }

static void change_counter(void *item) {
    Counter *counter = item;
    uint64_t taken = 0;
    eventfd_read(counter->fd, &taken);
    EXPECT(taken == (counter->is_semaphore ? counter->count > 0 : counter->count));
    counter->count -= taken;
}

// Its count is right if exactly the rest fits.
static void give_up_counter(void *item) {
    Counter *counter = item;
    EXPECT(!eventfd_write(counter->fd, -2 - counter->count) && eventfd_write(counter->fd, 1));
    MUST(close(counter->fd));
}

const Kind counter_kind = {"eventfd", make_counter, observe_counter, change_counter,
                           give_up_counter};

// Each watch is on the reading end of a pipe. The set is itself in another.
typedef struct {
    int set, outer, count, (*pipes)[2];
    struct epoll_event *events;
} Epoll;

static int collect(Epoll *epoll) {
    return MUST(epoll_wait(epoll->set, epoll->events, epoll->count + 1, 0));
}

// One-shot watches that are ready fire here, and then must stay quiet. An edge-triggered one may
// fire once more after a restore, so there are none.
static void watch(Epoll *epoll, int index, int operation) {
    int *ends = epoll->pipes[index];
    struct epoll_event event = {ONE_OF(0, EPOLLIN, EPOLLIN) | ONE_OF(0, EPOLLONESHOT),
                                {.u64 = below(1L << 62)}};
    MUST(epoll_ctl(epoll->set, operation, ends[0], &event));
    if (ends[1] >= 0 && coin()) MUST(write(ends[1], "x", 1));
    if (ends[1] >= 0 && coin()) MUST(close(ends[1])), ends[1] = -1;
}

static void *make_epoll(const Place *place) {
    Epoll *epoll = NEW(Epoll);
    *epoll =
        (Epoll){MUST(epoll_create1(0)), MUST(epoll_create1(EPOLL_CLOEXEC)), place->count / 2, 0, 0};
    epoll->pipes = calloc(epoll->count, sizeof *epoll->pipes);
    epoll->events = calloc(epoll->count + 1, sizeof *epoll->events);
    MUST(epoll_ctl(epoll->outer, EPOLL_CTL_ADD, epoll->set, &(struct epoll_event){EPOLLIN, {0}}));
    for (int i = 0; i < epoll->count; i++)
        MUST(pipe(epoll->pipes[i])), watch(epoll, i, EPOLL_CTL_ADD);
    collect(epoll);
    return epoll;
}

static void observe_epoll(void *item) {
    Epoll *epoll = item;
    uint64_t sum = 0, count = collect(epoll);
    for (size_t i = 0; i < count; i++)
        sum += mix(epoll->events[i].data.u64, epoll->events[i].events);
    note("%lu ready, %lx; the outer set has %d", count, sum,
         epoll_wait(epoll->outer, epoll->events, 1, 0));
    note_descriptor(epoll->set), note_descriptor(epoll->outer);
}

static void change_epoll(void *item) {
    Epoll *epoll = item;
    if (epoll->count) watch(epoll, below(epoll->count), EPOLL_CTL_MOD);
    collect(epoll);
}

static void give_up_epoll(void *item) {
    Epoll *epoll = item;
    for (int i = 0; i < epoll->count; i++) {
        MUST(epoll_ctl(epoll->set, EPOLL_CTL_DEL, epoll->pipes[i][0], NULL));
        close(epoll->pipes[i][0]), close(epoll->pipes[i][1]);
    }
    close(epoll->set), close(epoll->outer), free(epoll->pipes), free(epoll->events);
}

const Kind epoll_kind = {"epoll", make_epoll, observe_epoll, change_epoll, give_up_epoll};

typedef struct {
    int count, fds[];
} Descriptors;

static int open_something(const Place *place) {
    int ends[2];
    switch (below(4)) {
    case 0:
        return MUST(eventfd(below(2), 0));
    case 1:
        ends[0] = ends[1] = MUST(openat(place->directory, ".", O_RDWR | O_TMPFILE, 0600));
        break;
    case 2:
        MUST(pipe(ends));
        break;
    default:
        MUST(socketpair(AF_UNIX, SOCK_STREAM, 0, ends));
    }
    MUST(write(ends[1], "text", below(5)));
    if (ends[0] != ends[1]) MUST(close(ends[1]));
    return ends[0];
}

static void *make_descriptors(const Place *place) {
    Descriptors *all = calloc(1, sizeof *all + (place->count + 1) * sizeof *all->fds);
    struct rlimit limit;
    MUST(getrlimit(RLIMIT_NOFILE, &limit));
    while (all->count < place->count) all->fds[all->count++] = open_something(place);
    all->fds[all->count++] = MUST(dup2(place->directory, limit.rlim_cur - 1 - place->number));
    return all;
}

static void observe_descriptors(void *item) {
    Descriptors *all = item;
    for (int i = 0; i < all->count; i++) note_descriptor(all->fds[i]);
}

static void give_up_descriptors(void *item) {
    Descriptors *all = item;
    for (int i = 0; i < all->count; i++) MUST(close(all->fds[i]));
}

const Kind descriptors_kind = {"descriptors", make_descriptors, observe_descriptors, NULL,
                               give_up_descriptors};
