// Handlers belong to the process; a signal aimed at a thread runs in that thread.
// linkages: pie static musl-static
#include "guest.h"

static __thread volatile int runs;
static __thread siginfo_t latest;
static __thread volatile bool blocked_itself, blocked_other;

HANDLER(take_note) {
    runs++;
    latest = *info;
    blocked_itself = is_blocked(signal);
    blocked_other = is_blocked(SIGUSR2);
}

static void install(void) { handle(SIGUSR1, take_note, 0); }

static void raise_runs_it_at_once(void) {
    struct sigaction found;
    OK(sigaction(SIGUSR1, NULL, &found));
    CHECK_EQ(found.sa_sigaction, take_note);
    OK(raise(SIGUSR1));
    CHECK(runs == 1 && latest.si_signo == SIGUSR1 && latest.si_code == SI_TKILL);
    CHECK(latest.si_pid == getpid() && latest.si_uid == getuid());
    CHECK(blocked_itself && !blocked_other && !is_blocked(SIGUSR1));
}

static void flags_are_honoured(void) {
    struct sigaction action = {.sa_sigaction = take_note,
                               .sa_mask = set_of(SIGUSR2),
                               .sa_flags = SA_SIGINFO | SA_NODEFER | SA_RESETHAND};
    OK(sigaction(SIGUSR1, &action, NULL));
    OK(raise(SIGUSR1));
    CHECK(runs == 1 && !blocked_itself && blocked_other);
    OK(sigaction(SIGUSR1, NULL, &action));
    CHECK_EQ(action.sa_handler, SIG_DFL);
}

#define VOLLEYS 30
static sem_t handled;
static __thread volatile long own_index;
static atomic_long target, ready;

HANDLER(acknowledge) {
    CHECK_EQ(own_index, target);
    runs++;
    OK(sem_post(&handled));
}

// Two compute without ever entering the kernel, and the rest sleep.
static void be_a_target(long index) {
    own_index = index;
    ready++;
    while (runs < VOLLEYS)
        if (index >= 2) sleep_ns(MS);
}

static void pthread_kill_finds_its_thread(void) {
    struct team team;
    OK(sem_init(&handled, 0, 0));
    handle(SIGUSR1, acknowledge, 0);
    start_team(&team, be_a_target);
    WAIT_UNTIL(ready == THREADS);
    for (long shot = 0; shot < VOLLEYS * THREADS; shot++) {
        target = shot % THREADS;
        OK(pthread_kill(team.members[target].thread, SIGUSR1));
        OK(sem_wait(&handled));
    }
    join_team(&team);
}

// The runtime may use any of these itself, and the program must not be able to tell.
static void every_signal_can_be_caught(void) {
    for (int signal = 1; signal <= SIGRTMAX; signal++) {
        if (signal == SIGKILL || signal == SIGSTOP || (signal > SIGSYS && signal < SIGRTMIN))
            continue;
        runs = 0;
        handle(signal, take_note, 0);
        OK(raise(signal));
        if (runs != 1) FAIL("the handler of signal %d ran %d times", signal, runs);
        CHECK_EQ(latest.si_signo, signal);
    }
    CHECK_FAILS(sigaction(SIGKILL, &(struct sigaction){.sa_handler = SIG_IGN}, NULL), EINVAL);
}

static void ignored_signals_do_nothing(void) {
    signal(SIGTERM, SIG_IGN);
    signal(SIGWINCH, SIG_DFL);
    OK(kill(getpid(), SIGTERM));
    OK(raise(SIGWINCH));
    OK(kill(getpid(), 0));
}

int main(void) {
    join(start(install));
    RUN(everywhere(raise_runs_it_at_once));
    RUN(everywhere(flags_are_honoured));
    RUN(pthread_kill_finds_its_thread());
    RUN(everywhere(every_signal_can_be_caught));
    RUN(everywhere(ignored_signals_do_nothing));
}
