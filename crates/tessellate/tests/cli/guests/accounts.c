// Four threads move money between accounts, one to a page, until SIGUSR2. The main thread audits
// them and numbers its audits, on standard output and in the file that is named. So a rollback that
// mixed two moments, or repeated or lost output, shows.
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

enum { THREADS = 4, ACCOUNTS = 2048, OPENING = 1000 };

static struct {
    _Alignas(4096) long balance;
} accounts[ACCOUNTS];
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static long transfers;
static _Atomic int stop;

static void *trade(void *number) {
    unsigned seed = (unsigned)(long)number;
    long mine = 0;
    for (; !stop; mine++) {
        pthread_mutex_lock(&lock);
        accounts[rand_r(&seed) % ACCOUNTS].balance -= 7;
        accounts[rand_r(&seed) % ACCOUNTS].balance += 7;
        transfers++;
        pthread_mutex_unlock(&lock);
        usleep(2000);
    }
    return (void *)mine;
}

static void require(int holds, const char *what) {
    if (holds) return;
    dprintf(STDOUT_FILENO, "wrong %s\n", what);
    _exit(1);
}

static void audit(void) {
    static struct timespec last;
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    require(now.tv_sec > last.tv_sec || (now.tv_sec == last.tv_sec && now.tv_nsec > last.tv_nsec), "time");
    last = now;
    long total = 0;
    pthread_mutex_lock(&lock);
    for (int i = 0; i < ACCOUNTS; i++) total += accounts[i].balance;
    pthread_mutex_unlock(&lock);
    require(total == (long)ACCOUNTS * OPENING, "total");
}

static void on_usr2(int signal) { stop = signal; }

int main(int argc, char **argv) {
    pthread_t threads[THREADS];
    long counted = 0;
    int log = argc == 2 ? open(argv[1], O_WRONLY | O_CREAT | O_EXCL | O_APPEND, 0600) : -1;
    require(log >= 0, "file");
    signal(SIGUSR2, on_usr2);
    for (int i = 0; i < ACCOUNTS; i++) accounts[i].balance = OPENING;
    for (long i = 0; i < THREADS; i++) pthread_create(&threads[i], NULL, trade, (void *)i);
    for (long number = 1; !stop; number++) {
        audit();
        dprintf(STDOUT_FILENO, "%ld\n", number);
        dprintf(log, "%ld\n", number);
        usleep(20000);
    }
    for (int i = 0; i < THREADS; i++) {
        void *theirs;
        pthread_join(threads[i], &theirs);
        counted += (long)theirs;
    }
    require(transfers == counted, "count");
}
