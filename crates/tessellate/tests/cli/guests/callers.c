// Threads that are always in a call on a file, until standard input ends.
#include <pthread.h>
#include <stdio.h>
#include <sys/stat.h>

static void *call(void *unused) {
    for (struct stat status;;) stat(".", &status);
    return unused;
}

int main(void) {
    pthread_t thread;
    for (int i = 0; i < 12; i++) pthread_create(&thread, NULL, call, NULL);
    puts("ready");
    fflush(stdout);
    while (getchar() != EOF) continue;
}
