// Prints "ready", makes four threads that sleep, and then makes no call that the launcher hears of.
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

static void *rest(void *unused) {
    for (;;) sleep(1000);
    return unused;
}

int main(void) {
    pthread_t thread;
    puts("ready");
    fflush(stdout);
    for (int i = 0; i < 4; i++) pthread_create(&thread, NULL, rest, NULL);
    rest(NULL);
}
