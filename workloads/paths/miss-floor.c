// How many misses a second the network alone allows: their messages, with no pages behind them.
//
//   miss-floor INDEX SECONDS LOOPS WAITERS PORT HOST...
//
// Start one on each HOST, with its place in that list. Each keeps WAITERS misses under way, dealt
// among LOOPS threads that have their own connections, on the ports from PORT up. A miss is a request
// to a random home, a recall to a random holder, 4 KiB to the requester, and a word to the home that
// it is done. Nothing is encrypted, and all that is ready for a peer leaves in one call.
// It prints this machine's rate. The cluster's is the sum.

#include "paths.h"
#include <netdb.h>
#include <netinet/tcp.h>
#include <poll.h>

enum kind { REQUEST, RECALL, RESPONSE, DONE };
struct message {
    int kind, requester, home, holder, padding[4];
};

struct buffer {
    char *bytes;
    size_t len;
};

struct loop {
    int number;
    uint64_t misses, chance;
    struct pollfd *peers;
    struct buffer *in, *out;
};

static int me, seconds, loops, waiters, port, nodes;
static char **hosts;

static size_t size_of(int kind) { return sizeof(struct message) + (kind == RESPONSE ? PAGE : 0); }

// Enough for the messages of every miss of one loop's, wherever they are.
static size_t buffer_bytes(void) { return 2 * nodes * (waiters / loops) * size_of(RESPONSE); }

static void handle(struct loop *loop, struct message message);

static void post(struct loop *loop, int to, enum kind kind, struct message message) {
    message.kind = kind;
    if (to == me) return handle(loop, message);
    struct buffer *out = &loop->out[to];
    // Only words of completion can pile up, and nothing waits for those.
    if (kind == DONE && out->len > buffer_bytes() / 4) return;
    memcpy(out->bytes + out->len, &message, sizeof message);
    out->len += size_of(kind);
}

static void begin_miss(struct loop *loop) {
    int home = mix(++loop->chance) % nodes, holder = (me + 1 + mix(++loop->chance) % (nodes - 1)) % nodes;
    post(loop, home, REQUEST, (struct message){.requester = me, .home = home, .holder = holder});
}

static void handle(struct loop *loop, struct message message) {
    if (message.kind == REQUEST) post(loop, message.holder, RECALL, message);
    if (message.kind == RECALL) post(loop, message.requester, RESPONSE, message);
    if (message.kind != RESPONSE) return;
    post(loop, message.home, DONE, message);
    loop->misses++;
    begin_miss(loop);
}

static void consume(struct buffer *buffer, size_t bytes) {
    memmove(buffer->bytes, buffer->bytes + bytes, buffer->len -= bytes);
}

static void receive(struct loop *loop, int peer) {
    struct buffer *in = &loop->in[peer];
    long got = recv(loop->peers[peer].fd, in->bytes + in->len, buffer_bytes() - in->len, MSG_DONTWAIT);
    if (got == 0) loop->peers[peer].fd = -1;
    if (got <= 0) return;
    size_t used = 0;
    for (in->len += got; in->len - used >= sizeof(struct message);) {
        struct message message = *(struct message *)(in->bytes + used);
        if (in->len - used < size_of(message.kind)) break;
        used += size_of(message.kind);
        handle(loop, message);
    }
    consume(in, used);
}

static void run_for(struct loop *loop, int seconds) {
    for (double end = now_us() + seconds * 1e6; now_us() < end;) {
        for (int peer = 0; peer < nodes; peer++) {
            struct buffer *out = &loop->out[peer];
            long sent = out->len ? send(loop->peers[peer].fd, out->bytes, out->len, MSG_DONTWAIT | MSG_NOSIGNAL) : 0;
            if (sent > 0) consume(out, sent);
            loop->peers[peer].events = POLLIN | (out->len ? POLLOUT : 0);
        }
        poll(loop->peers, nodes, 100);
        for (int peer = 0; peer < nodes; peer++)
            if (loop->peers[peer].revents & POLLIN) receive(loop, peer);
    }
}

// Sockets that it accepts inherit the options.
static int open_socket(struct loop *loop, int node, int (*join)(int, const struct sockaddr *, socklen_t)) {
    struct addrinfo hints = {.ai_family = AF_INET, .ai_socktype = SOCK_STREAM}, *found;
    if (getaddrinfo(hosts[node], 0, &hints, &found)) error(2, 0, "no such host: %s", hosts[node]);
    ((struct sockaddr_in *)found->ai_addr)->sin_port = htons(port + node * loops + loop->number);
    for (int tries = 0; tries < 600; tries++, usleep(100000)) {
        int fd = socket(AF_INET, SOCK_STREAM, 0), on = 1;
        setsockopt(fd, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
        setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
        if (join(fd, found->ai_addr, found->ai_addrlen) == 0) return fd;
        close(fd);
    }
    error(2, errno, "%s", hosts[node]);
    return -1;
}

static void connect_all(struct loop *loop) {
    int listener = open_socket(loop, me, (void *)bind);
    listen(listener, nodes);
    loop->peers[me].fd = -1;
    for (int peer = 0; peer < me; peer++)
        send(loop->peers[peer].fd = open_socket(loop, peer, (void *)connect), &me, sizeof me, 0);
    for (int later = me + 1; later < nodes; later++) {
        int fd = accept(listener, 0, 0), peer = -1;
        recv(fd, &peer, sizeof peer, MSG_WAITALL);
        if (peer <= me || peer >= nodes) error(2, 0, "a stranger has connected");
        loop->peers[peer].fd = fd;
    }
}

static void *run(void *number) {
    struct loop loop = {.number = (intptr_t)number, .chance = mix(me * loops + (intptr_t)number + 1)};
    loop.peers = calloc(nodes, sizeof *loop.peers);
    loop.in = calloc(nodes, sizeof *loop.in), loop.out = calloc(nodes, sizeof *loop.out);
    for (int peer = 0; peer < nodes; peer++)
        loop.in[peer].bytes = map_apart(buffer_bytes()), loop.out[peer].bytes = map_apart(buffer_bytes());
    connect_all(&loop);
    for (int waiter = 0; waiter < waiters / loops; waiter++) begin_miss(&loop);
    // The seconds before and after are for peers that began a little later.
    run_for(&loop, 1);
    loop.misses = 0;
    run_for(&loop, seconds);
    uint64_t misses = loop.misses;
    run_for(&loop, 1);
    return (void *)misses;
}

int main(int argc, char **argv) {
    if (argc < 8) error(2, 0, "usage: miss-floor INDEX SECONDS LOOPS WAITERS PORT HOST HOST...");
    me = atoi(argv[1]), seconds = atoi(argv[2]), loops = atoi(argv[3]), waiters = atoi(argv[4]);
    port = atoi(argv[5]), hosts = argv + 6, nodes = argc - 6;
    if (me < 0 || me >= nodes || seconds < 1 || loops < 1 || waiters < loops) error(2, 0, "a number is out of range");
    pthread_t threads[loops];
    for (intptr_t number = 0; number < loops; number++) pthread_create(&threads[number], 0, run, (void *)number);
    uint64_t total = 0;
    for (int number = 0; number < loops; number++) {
        void *misses;
        pthread_join(threads[number], &misses);
        total += (uint64_t)misses;
    }
    printf("misses_per_s %lu\n", total / seconds);
}
