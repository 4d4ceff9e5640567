// What the guests that use sockets share.
#pragma once

#include "guest.h"
#include <arpa/inet.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/time.h>
#include <sys/un.h>

struct address {
    union {
        struct sockaddr any;
        struct sockaddr_in in;
        struct sockaddr_un un;
    };
    socklen_t length;
};

// The two arguments by which a call takes an address, and the two by which it gives one.
#define AT(address) &(address).any, (address).length
#define INTO(address) &(address).any, ((address).length = sizeof(address).un, &(address).length)

static inline struct address loopback(int port) {
    struct sockaddr_in in = {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}, {0}};
    return (struct address){.in = in, .length = sizeof in};
}

static inline struct address named(const char *path) {
    struct address address = {.un.sun_family = AF_UNIX, .length = sizeof address.un};
    strcpy(address.un.sun_path, path);
    return address;
}

// `address` is updated with the port that it got.
static inline int bound_to(struct address *address, int type) {
    int fd = MUST(socket(address->any.sa_family, type, 0));
    OK(bind(fd, AT(*address)));
    OK(getsockname(fd, INTO(*address)));
    return fd;
}

static inline int connected_to(struct address address, int type) {
    int fd = MUST(socket(address.any.sa_family, type, 0));
    OK(connect(fd, AT(address)));
    return fd;
}

static inline void set_timeout(int fd, int which, long ns) {
    struct timeval time = {ns / (1000 * MS), ns % (1000 * MS) / 1000};
    OK(setsockopt(fd, SOL_SOCKET, which, &time, sizeof time));
}

static inline void expect_text(int fd, const char *text) {
    char got[64] = {0};
    CHECK_EQ(recv(fd, got, strlen(text), MSG_WAITALL), strlen(text));
    CHECK(!strcmp(got, text));
}
