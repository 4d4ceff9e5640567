// A memfd cannot be both sealed against writes and mapped for them.
#include "guest.h"

static void seal_and_map(void) {
    int fd = MUST(memfd_create("sealed", MFD_ALLOW_SEALING));
    OK(ftruncate(fd, PAGE));
    char *view = MUST(mmap(NULL, PAGE, READ_WRITE, MAP_SHARED, fd, 0));
    CHECK_FAILS(fcntl(fd, F_ADD_SEALS, F_SEAL_WRITE), EBUSY);
    OK(munmap(view, PAGE));
    OK(fcntl(fd, F_ADD_SEALS, F_SEAL_WRITE));
    CHECK_FAILS(mmap(NULL, PAGE, READ_WRITE, MAP_SHARED, fd, 0), EPERM);
}

int main(void) { RUN(everywhere(seal_and_map)); }
