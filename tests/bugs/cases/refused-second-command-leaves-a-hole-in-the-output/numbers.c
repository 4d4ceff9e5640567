/* numbers GATE: prints 1 to 1000, waits for the file GATE, and prints 1001 to 2000. */
#include <stdio.h>
#include <unistd.h>

int main(int count, char **words) {
    for (int number = 1; number <= 2000; number++) {
        printf("%d\n", number);
        if (number != 1000) continue;
        fflush(stdout), dprintf(2, "half\n");
        while (access(words[1], F_OK)) usleep(20000);
    }
}
