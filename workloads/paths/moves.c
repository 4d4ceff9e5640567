// Times how long a thread is out of action when it is moved. Run it with `--migrate-every`.
//
//   moves COUNT
//
// It notices a move by its CPU's number, and checks that its registers and its stack came along.

#include "paths.h"

enum { WARM_UP_MOVES = 4 };

static unsigned cpu(void) {
    unsigned number;
    syscall(SYS_getcpu, &number, 0, 0);
    return number;
}

// The time includes the first use of the stack on the new node.
static double time_next_move(void) {
    volatile uint64_t on_stack = 1;
    uint64_t in_register = 1;
    double earlier = now_us();
    for (unsigned was = cpu();;) {
        double before = now_us();
        on_stack = mix(on_stack), in_register = mix(in_register);
        if (on_stack != in_register) error(1, 0, "a step was lost or made twice");
        if (cpu() != was) return now_us() - earlier;
        earlier = before;
    }
}

int main(int argc, char **argv) {
    if (argc != 2) error(2, 0, "usage: moves COUNT");
    unsigned pairs = atoi(argv[1]) / 2;
    double *times = map_apart(pairs * sizeof *times);
    for (int move = 0; move < WARM_UP_MOVES; move++) time_next_move();
    // There and back, so that it does not matter if two nodes' clocks differ a little.
    for (unsigned pair = 0; pair < pairs; pair++)
        times[pair] = (time_next_move() + time_next_move()) / 2;
    print_spread("move_us", times, pairs);
}
