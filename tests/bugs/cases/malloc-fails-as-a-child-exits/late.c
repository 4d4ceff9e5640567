// late: its status is 0 if a forked child can allocate after its thread's destructors have run.
#include <pthread.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

static void *leave(void *unused) { pthread_exit(0); }

static void last(void) {
    void *volatile block = malloc(100);
    _exit(!block);
}

int main(void) {
    // The first `pthread_exit` loads a library, which allocates.
    pthread_t thread;
    pthread_create(&thread, 0, leave, 0);
    pthread_join(thread, 0);
    void *volatile block = malloc(10);
    if (!fork()) atexit(last), free(block), pthread_exit(0);
    int status;
    return wait(&status) < 0 || status;
}
