// Four threads count under one mutex until standard input ends; then the totals must agree.
// Prints "ready" once all have started, and "USR1" for each SIGUSR1.
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

enum { THREADS = 4 };

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static pthread_barrier_t started;
static long total;
static _Atomic int stop;

static void *count(void *unused) {
    (void)unused;
    long mine = 0;
    pthread_barrier_wait(&started);
    for (; !stop; mine++) {
        pthread_mutex_lock(&lock);
        total++;
        pthread_mutex_unlock(&lock);
        usleep(1000);
    }
    return (void *)mine;
}

static void on_usr1(int signal) {
    (void)signal;
    if (write(STDOUT_FILENO, "USR1\n", 5) != 5) _exit(2);
}

int main(void) {
    pthread_t threads[THREADS];
    signal(SIGUSR1, on_usr1);
    pthread_barrier_init(&started, NULL, THREADS + 1);
    for (int i = 0; i < THREADS; i++) pthread_create(&threads[i], NULL, count, NULL);
    pthread_barrier_wait(&started);
    puts("ready");
    fflush(stdout);

    while (getchar() != EOF) {}
    stop = 1;
    // `total` is left alone until all have ended, since any of them may have one more to add.
    long counted = 0;
    for (int i = 0; i < THREADS; i++) {
        void *theirs;
        pthread_join(threads[i], &theirs);
        counted += (long)theirs;
    }
    puts(total == counted ? "agreed" : "disagreed");
    return total != counted;
}
