// Makes files until it may open no more, and keeps them open. Once `stop` appears, it reads them.
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>

static int fds[1024];

int main(void) {
    int count = 0;
    for (char name[16]; count < 1024; count++) {
        sprintf(name, "%d", count);
        if ((fds[count] = open(name, O_RDWR | O_CREAT | O_EXCL, 0600)) < 0) break;
        if (write(fds[count], &count, sizeof count) < 0 || (count % 2 && unlink(name))) return 1;
    }
    if (errno != EMFILE || count < 512) return 2;
    for (long turn = 0; access("stop", F_OK); turn++) dprintf(1, "%ld\n", turn), usleep(10000);
    for (int i = 0, held; i < count; i++)
        if (pread(fds[i], &held, sizeof held, 0) != sizeof held || held != i) return 3;
}
