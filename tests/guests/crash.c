// A fatal signal in a worker ends the whole program, with that signal and the output so far.
// cases: null=139 overflow=139 blocked=139 bus=135 divide=136
// cases: illegal=132 abort=134 pipe=141 term=143 kill=137 alarm=142
#include "guest.h"
#include <sys/resource.h>

static const char *how;
static volatile int zero, *volatile nowhere;

static bool is(const char *name) { return !strcmp(how, name); }

static long descend(long depth) {
    volatile char frame[PAGE / 2];
    frame[0] = depth;
    return depth ? descend(depth - 1) + frame[0] : 0;
}

HANDLER(must_not_run) { _exit(1); }

// A fault that cannot be delivered is fatal, handler or not.
static void fault_while_blocked(void) {
    handle(SIGSEGV, must_not_run, 0);
    change_mask(SIG_BLOCK, SIGSEGV);
    *nowhere = 1;
}

static void write_to_closed_pipe(void) {
    int ends[2];
    OK(pipe(ends));
    OK(close(ends[0]));
    write_text(ends[1], "x");
}

static void *crash(void *unused) {
    write_text(1, "about to crash\n");
    if (is("null")) *nowhere = 1;
    if (is("overflow")) zero = descend(LONG_MAX);
    if (is("blocked")) fault_while_blocked();
    if (is("bus"))
        zero = *(char *)mmap(NULL, PAGE, PROT_READ, MAP_PRIVATE, create_file("empty"), 0);
    if (is("divide")) zero = 7 / zero;
    if (is("illegal")) __builtin_trap();
    if (is("abort")) abort();
    if (is("pipe")) write_to_closed_pipe();
    if (is("term")) kill(getpid(), SIGTERM);
    if (is("kill")) raise(SIGKILL);
    if (is("alarm") && ualarm(1000, 0) == 0) pause();
    sleep(10);
    return unused;
}

int main(int argc, char **argv) {
    pthread_attr_t small;
    pthread_t thread;
    CHECK_EQ(argc, 2);
    how = argv[1];
    OK(setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0}));
    OK(pthread_attr_init(&small));
    OK(pthread_attr_setstacksize(&small, 64 * PAGE));
    OK(pthread_create(&thread, &small, crash, NULL));
    join(thread);
}
