// logger FILE synced|buffered: one thread writes numbered lines, and another ticks, until the file `done` appears.
#include <fcntl.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <unistd.h>

static atomic_int is_over;

static void *tick(void *unused) {
    for (; access("done", F_OK); usleep(100000)) fprintf(stderr, "tick\n");
    is_over = 1;
    return 0;
}

int main(int count, char **words) {
    int log = open(words[1], O_WRONLY | O_CREAT | (*words[2] == 's' ? O_DSYNC : 0), 0600);
    pthread_t ticker;
    pthread_create(&ticker, 0, tick, 0);
    for (long line = 1; !is_over; line++, usleep(200))
        if (dprintf(log, "%ld\n", line) < 0) return 2;
}
