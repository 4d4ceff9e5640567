/* follow ROUNDS: reads the start of `data` in small pieces, waits until a new block of the sparse file `filled` is there, and reads on.
 * Prints how often it then got bytes of the round before. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int count, char **words) {
    int filled = open("filled", O_RDONLY), old = 0;
    for (int round = 1; round <= atoi(words[1]); round++) {
        char piece[16];
        usleep(100000); /* A file that has just changed is not lent. */
        int data = open("data", O_RDONLY);
        for (int i = 0; i < 60; i++) read(data, piece, sizeof piece);
        dprintf(2, "%d\n", round);
        while (lseek(filled, (long)round << 20, SEEK_DATA) < 0) usleep(500);
        if (read(data, piece, sizeof piece) != sizeof piece) return 1;
        old += piece[0] != round;
        close(data);
    }
    printf("%d\n", old);
}
