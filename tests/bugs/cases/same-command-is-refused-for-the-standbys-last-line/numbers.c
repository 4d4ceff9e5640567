/* numbers SIGNS: prints a number every 20 ms, but not while SIGNS/more is missing, until SIGNS/end is there. */
#include <stdio.h>
#include <unistd.h>

int main(int count, char **words) {
    char more[4096], end[4096];
    sprintf(more, "%s/more", words[1]), sprintf(end, "%s/end", words[1]);
    for (int round = 0, number = 0; access(end, F_OK); round++, usleep(20000)) {
        if (!access(more, F_OK)) dprintf(1, "%d\n", ++number);
        if (round % 10 == 9) dprintf(2, "tick %d\n", round);
    }
    puts("end");
}
