// gate READY OPEN COMMAND...: makes the first file, waits for the second, and becomes the command.
// compare: no
#include "guest.h"
#include <fcntl.h>

int main(int argc, char **argv) {
    CHECK(argc > 3);
    OK(close(MUST(creat(argv[1], 0600))));
    while (access(argv[2], F_OK)) usleep(2000);
    MUST(execv(argv[3], argv + 3));
}
