// System V semaphores, between threads and with a forked child.
// memory: 16M
#include "children.h"
#include <sys/sem.h>

enum { LOCK, GATE };
static int set;
static long total;

static int operate(int index, int change, int flags) {
    return semop(set, &(struct sembuf){index, change, flags}, 1);
}

static void add_under_lock(long index) {
    REPEAT(20) {
        OK(operate(LOCK, -1, 0));
        total += index;
        OK(operate(LOCK, 1, 0));
    }
}

static void all_or_nothing(void) {
    struct sembuf both[] = {{LOCK, -1, 0}, {GATE, -2, 0}};
    unsigned short values[2];
    struct timespec deadline = deadline_in(CLOCK_MONOTONIC, 5 * MS);
    CHECK_FAILS(semtimedop(set, both, 2, &(struct timespec){0, 5 * MS}), EAGAIN);
    CHECK(has_passed(CLOCK_MONOTONIC, deadline));
    CHECK_FAILS(operate(GATE, 0, IPC_NOWAIT), EAGAIN);
    CHECK_FAILS(operate(2, 1, 0), EFBIG);
    CHECK_FAILS(operate(GATE, 32767, 0), ERANGE);
    OK(semctl(set, 0, GETALL, values));
    CHECK(values[LOCK] == 1 && values[GATE] == 1);
}

static void a_child_waits_and_is_undone(void) {
    pid_t child = MUST(fork());
    if (child == 0) _exit(operate(LOCK, -1, SEM_UNDO) | operate(GATE, 0, 0));
    WAIT_UNTIL(semctl(set, GATE, GETZCNT) == 1);
    CHECK(semctl(set, LOCK, GETVAL) == 0 && semctl(set, LOCK, GETPID) == child);
    OK(semctl(set, GATE, SETVAL, 0));
    OK(operate(LOCK, -1, 0) | status_of(child));
}

// If it was about to wait again after a migration, it finds no set at all.
static void wait_in_vain(void) {
    CHECK(operate(LOCK, -1, 0) && (errno == EIDRM || errno == EINVAL));
}

static void removal_ends_a_wait(void) {
    pthread_t waiter = start(wait_in_vain);
    WAIT_UNTIL(semctl(set, LOCK, GETNCNT) == 1);
    OK(semctl(set, 0, IPC_RMID));
    join(waiter);
}

int main(void) {
    struct semid_ds found;
    set = MUST(semget(IPC_PRIVATE, 2, 0600));
    OK(semctl(set, 0, SETALL, (unsigned short[]){1, 1}));
    OK(semctl(set, 0, IPC_STAT, &found));
    CHECK(found.sem_nsems == 2 && found.sem_perm.mode == 0600 && found.sem_perm.uid == geteuid());
    RUN(in_parallel(add_under_lock));
    CHECK_EQ(total, 10 * THREADS * (THREADS - 1));
    RUN(everywhere(all_or_nothing));
    RUN(a_child_waits_and_is_undone());
    RUN(removal_ends_a_wait());
}
