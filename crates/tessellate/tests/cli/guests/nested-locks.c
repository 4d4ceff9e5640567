/* Threads move money between accounts, each with a mutex in a page of its own, until input ends. A move holds
 * two mutexes, and sometimes a third. Some sections make a system call, and so cannot be visits. */
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { THREADS = 12, ACCOUNTS = 5, PAGE = 4096 };

static struct {
    _Alignas(PAGE) pthread_mutex_t lock;
    long balance;
} accounts[ACCOUNTS], journal;
static struct {
    _Alignas(PAGE) long moved[ACCOUNTS];
    long entries;
} own[THREADS];
static _Alignas(PAGE) volatile int is_over;

static void *work(void *argument) {
    unsigned nth = (uintptr_t)argument, seed = nth;
    while (!is_over) {
        int low = rand_r(&seed) % (ACCOUNTS - 1), high = low + 1 + rand_r(&seed) % (ACCOUNTS - 1 - low);
        int amount = rand_r(&seed) % 1000, kind = rand_r(&seed) % 16;
        pthread_mutex_lock(&accounts[low].lock);
        long before = accounts[low].balance;
        pthread_mutex_lock(&accounts[high].lock);
        accounts[high].balance += amount;
        if (kind == 0) getppid();
        if (kind < 4) {
            pthread_mutex_lock(&journal.lock);
            journal.balance++;
            pthread_mutex_unlock(&journal.lock);
        }
        pthread_mutex_unlock(&accounts[high].lock);
        accounts[low].balance = before - amount;
        pthread_mutex_unlock(&accounts[low].lock);
        own[nth].moved[low] -= amount, own[nth].moved[high] += amount, own[nth].entries += kind < 4;
        usleep(200);
    }
    return NULL;
}

int main(void) {
    pthread_t ids[THREADS];
    for (uintptr_t nth = 0; nth < THREADS; nth++) pthread_create(&ids[nth], NULL, work, (void *)nth);
    puts("ready"), fflush(stdout);
    while (getchar() != EOF) {}
    is_over = 1;
    for (int nth = 0; nth < THREADS; nth++) pthread_join(ids[nth], NULL);
    for (int nth = 0; nth < THREADS; nth++) {
        journal.balance -= own[nth].entries;
        for (int at = 0; at < ACCOUNTS; at++) accounts[at].balance -= own[nth].moved[at];
    }
    int is_wrong = journal.balance != 0;
    for (int at = 0; at < ACCOUNTS; at++) is_wrong |= accounts[at].balance != 0;
    puts(is_wrong ? "differed" : "agreed");
    return is_wrong;
}
