/* follow ROUNDS: reads the start of `data` in small pieces, looks for a mark in a page of `marks` that it has mapped and never touched,
 * and reads on. Prints how often it found the mark, and how often it then got bytes of the round before. */
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int count, char **words) {
    volatile char *marks = mmap(NULL, 128 << 20, PROT_READ, MAP_PRIVATE, open("marks", O_RDONLY), 0);
    int told = 0, old = 0;
    for (int round = 1; round <= atoi(words[1]); round++) {
        char piece[16];
        usleep(100000); /* A file that has just changed is not lent. */
        int data = open("data", O_RDONLY);
        for (int i = 0; i < 60; i++) read(data, piece, sizeof piece);
        dprintf(2, "%d\n", round);
        usleep(5000);
        int is_told = marks[(long)round << 22] == 'x';
        if (read(data, piece, sizeof piece) != sizeof piece) return 1;
        told += is_told, old += is_told && piece[0] != round;
        close(data);
    }
    printf("%d %d\n", told, old);
}
