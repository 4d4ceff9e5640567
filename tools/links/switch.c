// An IP switch with slow ports, for machines that are network namespaces of one host.
//
//   switch PORTS THREADS ROUND_TRIP_US MB_PER_S PAIR_MB_PER_S PACKET_US [SLOWNESS...]
//
// It makes the devices port0, port1, ... Port N has the address 10.9.0.N+1. A packet waits its turn out of
// one port, flies for half the round trip, and waits its turn into the other. A turn takes PACKET_US
// and the time of its bytes, multiplied by the port's SLOWNESS, which is 1 for those that are not listed.
// On its flight it also waits behind its sender's earlier packets to that port, which go at PAIR_MB_PER_S.
// Every queue is first in, first out, and drops what would wait over 250 round trips.
// At SIGUSR1 it prints what has passed since the last.

#define _GNU_SOURCE
#include <errno.h>
#include <error.h>
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

enum { MOST_PORTS = 250, LONGEST_WAIT_FLIGHTS = 500, TICK_US = 40, LARGEST_PACKET = 65536 };

struct packet {
    struct packet *earlier, *later;
    double sent, arrives;
    size_t length;
    uint8_t bytes[];
};

static struct port {
    int device;
    double slowness, outward_free, inward_free, pair_free[MOST_PORTS];
    pthread_mutex_t lock;
    // A ring of the packets that are on their way here, in order of arrival.
    struct packet *coming;
} ports[MOST_PORTS];

static int port_count, thread_count;
static double flight_us, bytes_per_us, pair_bytes_per_us, packet_us;
static _Atomic uint64_t packets, bare_acks, bytes, waited_us, dropped;

static double now_us(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

static double later_of(double one, double other) { return one > other ? one : other; }

static double turn_us(struct port *port, size_t length) { return port->slowness * (packet_us + length / bytes_per_us); }

static void take_from(struct port *from) {
    uint8_t room[LARGEST_PACKET];
    for (ssize_t length; (length = read(from->device, room, sizeof room)) > 0;) {
        unsigned number = room[19] - 1;
        if (room[0] != 0x45 || number >= (unsigned)port_count) continue;
        double now = now_us();
        double *pair_free = &from->pair_free[number];
        if (later_of(from->outward_free, *pair_free) > now + LONGEST_WAIT_FLIGHTS * flight_us) {
            dropped++;
            continue;
        }
        from->outward_free = later_of(from->outward_free, now) + turn_us(from, length);
        *pair_free = later_of(*pair_free + length / pair_bytes_per_us, from->outward_free);
        struct packet *packet = malloc(sizeof *packet + length);
        if (!packet) error(1, errno, "malloc");
        *packet = (struct packet){.sent = now, .arrives = *pair_free + flight_us, .length = length};
        memcpy(packet->bytes, room, length);

        struct port *to = &ports[number];
        pthread_mutex_lock(&to->lock);
        struct packet *before = to->coming->earlier;
        while (before->arrives > packet->arrives) before = before->earlier;
        packet->earlier = before, packet->later = before->later;
        before->later = before->later->earlier = packet;
        pthread_mutex_unlock(&to->lock);
    }
}

// Returns the next packet whose turn is over.
static struct packet *land_at(struct port *port) {
    pthread_mutex_lock(&port->lock);
    struct packet *packet = port->coming->later;
    double turn = turn_us(port, packet->length);
    double landed = later_of(packet->arrives, port->inward_free + turn);
    if (packet == port->coming || landed > now_us()) packet = 0;
    else packet->later->earlier = port->coming, port->coming->later = packet->later;
    pthread_mutex_unlock(&port->lock);
    if (packet && landed > packet->arrives + LONGEST_WAIT_FLIGHTS * flight_us) packet->length = 0;
    else if (packet) port->inward_free = landed;
    return packet;
}

static void deliver_to(struct port *port) {
    for (struct packet *packet; (packet = land_at(port)); free(packet)) {
        if (packet->length == 0 || write(port->device, packet->bytes, packet->length) < 0) {
            dropped++;
            continue;
        }
        packets++;
        bytes += packet->length;
        waited_us += (uint64_t)(now_us() - packet->sent - flight_us);
        bare_acks += packet->bytes[9] == 6 && packet->length == 20 + 4u * (packet->bytes[32] >> 4);
    }
}

static void *serve(void *first) {
    int poller = epoll_create1(0);
    prctl(PR_SET_TIMERSLACK, 1);
    for (int number = (intptr_t)first; number < port_count; number += thread_count)
        epoll_ctl(poller, EPOLL_CTL_ADD, ports[number].device, &(struct epoll_event){EPOLLIN, {.ptr = &ports[number]}});
    for (;;) {
        struct epoll_event ready[MOST_PORTS];
        int count = epoll_wait(poller, ready, MOST_PORTS, 0);
        for (int index = 0; index < count; index++) take_from(ready[index].data.ptr);
        for (int number = (intptr_t)first; number < port_count; number += thread_count) deliver_to(&ports[number]);
        if (count == 0) usleep(TICK_US);
    }
    return 0;
}

int main(int argc, char **argv) {
    if (argc < 7 || (port_count = atoi(argv[1])) > MOST_PORTS || (thread_count = atoi(argv[2])) < 1)
        error(2, 0, "usage: switch PORTS THREADS ROUND_TRIP_US MB_PER_S PAIR_MB_PER_S PACKET_US [SLOWNESS...]");
    flight_us = atof(argv[3]) / 2, bytes_per_us = atof(argv[4]), pair_bytes_per_us = atof(argv[5]), packet_us = atof(argv[6]);
    sigset_t asked;
    sigemptyset(&asked), sigaddset(&asked, SIGUSR1), sigprocmask(SIG_BLOCK, &asked, 0);
    for (int number = 0; number < port_count; number++) {
        struct port *port = &ports[number];
        struct ifreq request = {.ifr_flags = IFF_TUN | IFF_NO_PI};
        snprintf(request.ifr_name, IFNAMSIZ, "port%d", number);
        port->device = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
        if (port->device < 0 || ioctl(port->device, TUNSETIFF, &request)) error(1, errno, "/dev/net/tun");
        port->slowness = 7 + number < argc ? atof(argv[7 + number]) : 1;
        port->coming = calloc(1, sizeof *port->coming);
        port->coming->earlier = port->coming->later = port->coming;
        pthread_mutex_init(&port->lock, 0);
    }
    pthread_t thread;
    for (intptr_t first = 0; first < thread_count; first++)
        if ((errno = pthread_create(&thread, 0, serve, (void *)first))) error(1, errno, "a thread");
    puts("ready"), fflush(stdout);
    while (sigwaitinfo(&asked, 0) > 0) {
        uint64_t count = atomic_exchange(&packets, 0);
        printf("packets %lu bare_acks %lu MB %lu queued_us %lu dropped %lu\n", count, atomic_exchange(&bare_acks, 0),
               atomic_exchange(&bytes, 0) / 1000000, atomic_exchange(&waited_us, 0) / (count ?: 1), atomic_exchange(&dropped, 0));
        fflush(stdout);
    }
}
