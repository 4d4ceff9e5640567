// Copies `in` to `out` in small pieces. Four threads take turns. They pause after each turn for as
// long as the file `hold` exists, and stop before turn `argv[1]` until it has gone.
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <unistd.h>

static int in, out, turns_before_stop;
static pthread_mutex_t turn = PTHREAD_MUTEX_INITIALIZER;

static void *copy(void *unused) {
    for (long count = 1; count > 0; usleep(100)) {
        pthread_mutex_lock(&turn);
        for (int i = 0; i < 100; i++) {
            char piece[100];
            count = read(in, piece, sizeof piece);
            if (count < 0 || write(out, piece, count) != count) exit(1);
        }
        turns_before_stop--;
        while (access("hold", F_OK) == 0 && usleep(5000) == 0 && turns_before_stop <= 0) continue;
        pthread_mutex_unlock(&turn);
    }
    return unused;
}

int main(int argc, char **argv) {
    pthread_t threads[4];
    turns_before_stop = atoi(argv[argc - 1]);
    in = open("in", O_RDONLY);
    out = open("out", O_WRONLY | O_CREAT | O_TRUNC, 0600);
    for (int i = 0; i < 4; i++) pthread_create(&threads[i], NULL, copy, NULL);
    for (int i = 0; i < 4; i++) pthread_join(threads[i], NULL);
}
