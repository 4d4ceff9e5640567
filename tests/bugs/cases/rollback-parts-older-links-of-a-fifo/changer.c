// changer GO AGAIN NAME: once GO exists, removes a and links NAME there, unless AGAIN exists.
#include <stdio.h>
#include <unistd.h>

int main(int count, char **words) {
    fputs("ready\n", stderr);
    while (access(words[1], F_OK)) usleep(20000);
    if (!access(words[2], F_OK)) return 0;
    unlink("a"), link(words[3], "a");
    fputs("changed\n", stderr);
    for (;;) pause();
}
