// Once there is a file named "go", reads another node's pages.
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static char bytes[1 << 20];

static void *add_up(void *unused) {
    fclose(fopen("ready", "w"));
    while (access("go", F_OK)) usleep(10000);
    long sum = 0;
    for (long i = 0; i < sizeof bytes; i++) sum += bytes[i];
    return (void *)sum;
}

int main(void) {
    pthread_t thread;
    void *sum;
    memset(bytes, 1, sizeof bytes);
    pthread_create(&thread, NULL, add_up, NULL);
    pthread_join(thread, &sum);
    printf("%ld\n", (long)sum);
}
