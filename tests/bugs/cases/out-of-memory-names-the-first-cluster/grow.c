// grow GATE: waits for that file, and then fills 32 MiB.
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int count, char **words) {
    fprintf(stderr, "waiting\n");
    while (access(words[1], F_OK)) usleep(50000);
    volatile char *heap = malloc(32 << 20);
    for (long at = 0; at < 32 << 20; at += 4096) heap[at] = 1;
}
