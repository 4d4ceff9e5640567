// Preloaded: a large file under SLOW_DISK takes as long to sync as 500 kB/s need for it.
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int fdatasync(int file) {
    char link[64], path[4096] = "", *disk = getenv("SLOW_DISK");
    struct stat status;
    snprintf(link, sizeof link, "/proc/thread-self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0 && !strncmp(path, disk, strlen(disk)) && !fstat(file, &status)) {
        struct timespec left = {status.st_size / 500000, 0};
        while (nanosleep(&left, &left)) {}
    }
    return syscall(SYS_fdatasync, file);
}
