#include "ledger.h"
#include <semaphore.h>
#include <signal.h>
#include <sys/time.h>
#include <unistd.h>

enum { TICK_US = 50000, SLOW_CHECK_EVERY = 16 };

static struct OWN_PAGE {
    pthread_mutex_t lock;
    pthread_cond_t moved;
    uint64_t turn;
} baton = {PTHREAD_MUTEX_INITIALIZER, PTHREAD_COND_INITIALIZER, 0};

static __thread volatile uint64_t signals_handled;
static volatile uint64_t ticks OWN_PAGE;

// What one audit leaves for a later one.
static struct OWN_PAGE {
    int pipe[2];
    uint64_t piped, ticks, errand;
    pthread_t runner;
    sem_t go;
} left;

static void on_signal(int number) {
    if (number == SIGALRM) __atomic_add_fetch(&ticks, 1, __ATOMIC_SEQ_CST);
    else signals_handled++;
}

static void mask(int how, int number) {
    sigset_t set;
    sigemptyset(&set);
    sigaddset(&set, number);
    EXPECT(pthread_sigmask(how, &set, NULL) == 0);
}

// Sleeps through many rounds, and so through checkpoints, with its errand in a register.
static void *run_errand(void *errand) {
    while (sem_wait(&left.go) != 0) {
    }
    return errand;
}

static void send_runner(uint64_t errand) {
    left.errand = errand;
    EXPECT(pthread_create(&left.runner, NULL, run_errand, (void *)errand) == 0);
}

void open_events(void) {
    struct sigaction action = {.sa_handler = on_signal, .sa_flags = SA_RESTART};
    EXPECT(sigaction(SIGALRM, &action, NULL) == 0 && sigaction(SIGRTMIN, &action, NULL) == 0);
    mask(SIG_BLOCK, SIGRTMIN);
    struct itimerval timer = {{0, TICK_US}, {0, TICK_US}};
    EXPECT(setitimer(ITIMER_REAL, &timer, NULL) == 0);
    EXPECT(pipe(left.pipe) == 0 && write(left.pipe[1], &left.piped, 8) == 8);
    sem_init(&left.go, 0, 0);
    send_runner(0);
}

void pass_baton(Teller *teller) {
    uint64_t own_turn = teller->round * TELLERS + teller->id;
    pthread_mutex_lock(&baton.lock);
    while (baton.turn < own_turn) pthread_cond_wait(&baton.moved, &baton.lock);
    EXPECT(baton.turn++ == own_turn);
    pthread_cond_broadcast(&baton.moved);
    pthread_mutex_unlock(&baton.lock);
}

// Real-time signals queue, so each must be handled exactly once, and only when it is let in.
void trade_signals(Teller *teller) {
    uint64_t waiting = teller->round % SLOW_CHECK_EVERY;
    EXPECT(signals_handled == teller->round - waiting);
    EXPECT(pthread_kill(pthread_self(), SIGRTMIN) == 0);
    if (waiting == SLOW_CHECK_EVERY - 1) {
        mask(SIG_UNBLOCK, SIGRTMIN);
        mask(SIG_BLOCK, SIGRTMIN);
    }
}

void audit_events(uint64_t round, uint64_t secret) {
    uint64_t piped[2];
    EXPECT(read(left.pipe[0], piped, sizeof piped) == 8 && piped[0] == left.piped);
    left.piped = secret;
    EXPECT(write(left.pipe[1], &secret, 8) == 8);
    if (round % SLOW_CHECK_EVERY) return;

    // A timer that was lost shows as a hang.
    while (ticks == left.ticks) usleep(1000);
    left.ticks = ticks;
    void *errand;
    EXPECT(sem_post(&left.go) == 0 && pthread_join(left.runner, &errand) == 0);
    EXPECT((uint64_t)errand == left.errand);
    send_runner(secret);
}
