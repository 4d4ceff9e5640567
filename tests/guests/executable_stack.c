// A program that asks for an executable stack gets one in every thread. GCC puts code on the stack
// to call a nested function through a pointer.
// flags: -z execstack
// linkages: pie static
#include "guest.h"

static void others_run_my_trampoline(void) {
    int calls = 0;
    void count(void) { calls++; }
    void (*volatile pointer)(void) = count;
    pointer();
    everywhere(pointer);
    CHECK_EQ(calls, 1 + THREADS);
}

int main(void) {
    RUN(others_run_my_trampoline());
    RUN(everywhere(others_run_my_trampoline));
}
