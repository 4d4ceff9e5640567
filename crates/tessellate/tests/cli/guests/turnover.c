// Makers keep making and joining teams, until standard input ends and each has made ROUNDS.
// Then every member must have run once. Prints "ready" once the makers have been made.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { MAKERS = 2, TEAM = 10, ROUNDS = 100 };

static _Atomic long total;
static _Atomic int stop;

static void *add(void *amount) {
    total += (long)amount;
    return amount;
}

static void *make_teams(void *unused) {
    (void)unused;
    long counted = 0;
    for (long round = 0; round < ROUNDS || !stop; round++) {
        pthread_t team[TEAM];
        for (long i = 0; i < TEAM; i++)
            if (pthread_create(&team[i], NULL, add, (void *)(round + i))) abort();
        for (int i = 0; i < TEAM; i++) {
            void *amount;
            if (pthread_join(team[i], &amount)) abort();
            counted += (long)amount;
        }
    }
    return (void *)counted;
}

int main(void) {
    pthread_t makers[MAKERS];
    for (int i = 0; i < MAKERS; i++) pthread_create(&makers[i], NULL, make_teams, NULL);
    puts("ready");
    fflush(stdout);

    while (getchar() != EOF) {}
    stop = 1;
    long counted = 0;
    for (int i = 0; i < MAKERS; i++) {
        void *theirs;
        pthread_join(makers[i], &theirs);
        counted += (long)theirs;
    }
    puts(counted == total ? "agreed" : "differed");
}
