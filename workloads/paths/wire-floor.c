// What TCP alone charges between two machines.
//
//   wire-floor serve PORT SECONDS
//   wire-floor blocking|polling HOST PORT    a 32-byte request answered by 4 KiB, one at a time
//   wire-floor bulk HOST PORT                one stream, sealed with AES-256-GCM and opened again
//
// The server gives away nothing but zeroes, so its key is no secret.

#include "paths.h"
#include <netdb.h>
#include <netinet/tcp.h>
#include <openssl/evp.h>

enum { FRAME = 256 << 10, TAG = 16, MOST_SAMPLES = 1 << 20, RUN_US = 2000000 };
enum mode { BLOCKING, POLLING, BULK };
struct request {
    int mode, padding[7];
};

static int receive(int peer, void *into, long size, enum mode mode) {
    for (long got = 0; got < size;) {
        long more = recv(peer, (char *)into + got, size - got, mode == POLLING ? MSG_DONTWAIT : 0);
        if (more > 0) got += more;
        else if (more == 0 || errno != EAGAIN) return 0;
    }
    return 1;
}

// In place. The tag follows the frame.
static int cipher(EVP_CIPHER_CTX *context, unsigned char *frame, uint64_t number, int seals) {
    unsigned char key[32] = {0}, nonce[12] = {0};
    int length;
    memcpy(nonce, &number, sizeof number);
    EVP_CipherInit_ex(context, number ? 0 : EVP_aes_256_gcm(), 0, number ? 0 : key, nonce, seals);
    EVP_CipherUpdate(context, frame, &length, frame, FRAME);
    if (!seals) EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_GCM_SET_TAG, TAG, frame + FRAME);
    int is_sound = EVP_CipherFinal_ex(context, frame, &length);
    if (seals) EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_GCM_GET_TAG, TAG, frame + FRAME);
    return is_sound;
}

static void answer(int peer) {
    static unsigned char frame[FRAME + TAG];
    struct request request = {0};
    while (receive(peer, &request, sizeof request, request.mode) && request.mode != BULK)
        send(peer, frame, PAGE, MSG_NOSIGNAL);
    EVP_CIPHER_CTX *context = EVP_CIPHER_CTX_new();
    for (uint64_t number = 0; request.mode == BULK && cipher(context, frame, number, 1); number++)
        if (send(peer, frame, sizeof frame, MSG_NOSIGNAL) != sizeof frame) break;
    EVP_CIPHER_CTX_free(context);
}

static int serve(int port, int seconds) {
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    struct sockaddr_in at = {.sin_family = AF_INET, .sin_port = htons(port)};
    setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int));
    setsockopt(listener, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
    if (bind(listener, (void *)&at, sizeof at) || listen(listener, 8)) error(2, errno, "listen");
    alarm(seconds);
    for (int peer; (peer = accept(listener, 0, 0)) >= 0; close(peer)) answer(peer);
    return 2;
}

static void time_round_trips(int peer, struct request request) {
    static double samples[MOST_SAMPLES];
    char reply[PAGE];
    size_t count = 0;
    for (double began = now_us(), end = began + RUN_US; began < end && count < MOST_SAMPLES;) {
        send(peer, &request, sizeof request, 0);
        if (!receive(peer, reply, PAGE, request.mode)) error(2, errno, "the server hung up");
        samples[count] = now_us() - began;
        began += samples[count++];
    }
    print_spread("round_trip_us", samples, count);
}

static void time_stream(int peer, struct request request) {
    static unsigned char frame[FRAME + TAG];
    EVP_CIPHER_CTX *context = EVP_CIPHER_CTX_new();
    uint64_t frames = 0;
    double began = now_us();
    send(peer, &request, sizeof request, 0);
    while (now_us() < began + RUN_US)
        if (!receive(peer, frame, sizeof frame, BULK) || !cipher(context, frame, frames++, 0))
            error(2, errno, "a frame did not come whole");
    printf("MB_per_s %.0f\n", frames * FRAME / (now_us() - began));
}

int main(int argc, char **argv) {
    if (argc != 4) error(2, 0, "usage: wire-floor serve PORT SECONDS | MODE HOST PORT");
    if (!strcmp(argv[1], "serve")) return serve(atoi(argv[2]), atoi(argv[3]));

    struct addrinfo *server;
    int peer = socket(AF_INET, SOCK_STREAM, 0);
    if (getaddrinfo(argv[2], argv[3], &(struct addrinfo){.ai_family = AF_INET}, &server) ||
        connect(peer, server->ai_addr, server->ai_addrlen))
        error(2, errno, "cannot reach %s:%s", argv[2], argv[3]);
    setsockopt(peer, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
    if (!strcmp(argv[1], "bulk")) time_stream(peer, (struct request){.mode = BULK});
    else time_round_trips(peer, (struct request){.mode = !strcmp(argv[1], "polling")});
}
