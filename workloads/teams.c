// Times the making and joining of teams with default stacks, as klib's kt_for makes one for each loop.
//
//   teams THREADS ROUNDS
//
// Each thread allocates a block, and sleeps until its whole team has been made.

#include <error.h>
#include <limits.h>
#include <linux/futex.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static struct {
    _Alignas(4096) atomic_int is_open;
} gate;

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static void *member(void *id) {
    void *volatile block = malloc(64);
    while (!gate.is_open) syscall(SYS_futex, &gate, FUTEX_WAIT_PRIVATE, 0, NULL);
    free(block);
    return (void *)~(long)id;
}

int main(int argc, char **argv) {
    if (argc != 3) error(2, 0, "usage: teams THREADS ROUNDS");
    long size = atol(argv[1]);
    pthread_t *team = calloc(size, sizeof *team);
    for (int left = atoi(argv[2]); left > 0; left--) {
        double began = now();
        gate.is_open = 0;
        for (long id = 0; id < size; id++) {
            int failure = pthread_create(team + id, NULL, member, (void *)id);
            if (failure) error(1, failure, "cannot make thread %ld", id);
        }
        double made = now();
        gate.is_open = 1;
        syscall(SYS_futex, &gate, FUTEX_WAKE_PRIVATE, INT_MAX);
        for (long id = 0; id < size; id++) {
            void *result;
            if (pthread_join(team[id], &result) || (long)result != ~id) error(1, 0, "WRONG: thread %ld", id);
        }
        printf("made in %.3f s, joined in %.3f s\n", made - began, now() - made);
    }
}
