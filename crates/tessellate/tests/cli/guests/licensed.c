// Works for as long as a licence server, at HOST and PORT, answers its numbered heartbeats with
// "go". If the connection fails it makes another. Then it checks its work, and prints "right".
#include <netdb.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define WORKERS 4

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static long total;
static atomic_bool has_expired;

static int connect_to(char **words) {
    struct addrinfo *found, hints = {.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
    if (getaddrinfo(words[1], words[2], &hints, &found)) exit(2);
    int fd = socket(AF_INET, SOCK_STREAM, 0);
    int failed = connect(fd, found->ai_addr, found->ai_addrlen);
    freeaddrinfo(found);
    return failed ? (close(fd), connect_to(words)) : fd;
}

static void *keep_licence(void *words) {
    int fd = connect_to(words);
    for (long beat = 0; !has_expired; beat++) {
        char answer[2];
        while (send(fd, &beat, sizeof beat, MSG_NOSIGNAL) != sizeof beat ||
               recv(fd, answer, sizeof answer, MSG_WAITALL) != sizeof answer) {
            close(fd);
            fd = connect_to(words);
        }
        has_expired = memcmp(answer, "go", sizeof answer);
        usleep(5000);
    }
    close(fd);
    return NULL;
}

static void *work(void *own) {
    while (!has_expired) {
        pthread_mutex_lock(&lock);
        total++;
        pthread_mutex_unlock(&lock);
        ++*(long *)own;
        usleep(1000);
    }
    return NULL;
}

int main(int count, char **words) {
    if (count != 3) return 2;
    pthread_t keeper, workers[WORKERS];
    long done[WORKERS] = {0};
    pthread_create(&keeper, NULL, keep_licence, words);
    for (int i = 0; i < WORKERS; i++) pthread_create(&workers[i], NULL, work, &done[i]);
    pthread_join(keeper, NULL);
    for (int i = 0; i < WORKERS; i++) pthread_join(workers[i], NULL);
    for (int i = 0; i < WORKERS; i++) total -= done[i];
    puts(total == 0 ? "right" : "wrong");
}
