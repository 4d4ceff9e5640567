/* Threads in a ring, which mostly sleep. Each takes a step when the one before it has taken as
 * many, and checks that it has lost nothing of its own and that the other has not gone back.
 *
 *   ring THREADS STOP_FILE
 *
 * Says "ready" on standard error once the last thread runs. When STOP_FILE exists, each takes one
 * more look, and they count themselves off over a tree: joining a thousand in turn takes long. */
#include <pthread.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { NAP_US = 500000, STACK_BYTES = 64 << 10, FAN_OUT = 8 };

static struct seat {
    _Atomic uint64_t steps;
    uint64_t trail;
    /* Once it has finished: itself, and those below it. */
    atomic_int heads;
} __attribute__((aligned(4096))) *seats;
static struct {
    atomic_int stop;
    int threads;
} control __attribute__((aligned(4096)));

static void check(int holds, const char *what) {
    if (!holds) fprintf(stderr, "ring: %s\n", what), exit(1);
}

static uint64_t trail(const struct seat *seat, uint64_t steps) {
    return ((uintptr_t)seat + steps) * 0x9e3779b97f4a7c15;
}

static int await_heads(const struct seat *seat) {
    while (!seat->heads) usleep(NAP_US);
    return seat->heads;
}

static void *walk(void *argument) {
    struct seat *seat = argument, *before = (seat == seats ? seats + control.threads : seat) - 1;
    uint64_t steps = 0, seen = 0;
    seat->trail = trail(seat, 0);
    for (int is_last = 0; !is_last; usleep(NAP_US)) {
        is_last = control.stop;
        check(seat->steps == steps && seat->trail == trail(seat, steps), "a store was lost");
        uint64_t ahead = before->steps;
        check(ahead >= seen, "a neighbour went backwards");
        if ((seen = ahead) >= steps) seat->trail = trail(seat, ++steps), seat->steps = steps;
    }
    int heads = 1, first = (seat - seats) * FAN_OUT + 1;
    for (int i = first; i < first + FAN_OUT && i < control.threads; i++) heads += await_heads(seats + i);
    seat->heads = heads;
    for (;;) pause();
    return NULL;
}

int main(int argc, char **argv) {
    control.threads = argc == 3 ? atoi(argv[1]) : 0;
    if (control.threads < 1) return fputs("usage: ring THREADS STOP_FILE\n", stderr), 2;
    seats = aligned_alloc(4096, control.threads * sizeof *seats);
    check(seats != NULL, "no memory");
    for (int i = 0; i < control.threads; i++) seats[i].steps = seats[i].heads = 0;
    pthread_t thread;
    pthread_attr_t small;
    pthread_attr_init(&small);
    pthread_attr_setstacksize(&small, STACK_BYTES);
    for (int i = 0; i < control.threads; i++)
        check(!pthread_create(&thread, &small, walk, &seats[i]), "no thread");

    while (seats[0].steps < 2) usleep(NAP_US);
    fputs("ready\n", stderr);
    while (access(argv[2], F_OK) != 0) usleep(NAP_US);
    control.stop = 1;
    check(await_heads(seats) == control.threads, "a thread is missing");
    puts("the ring is right");
}
