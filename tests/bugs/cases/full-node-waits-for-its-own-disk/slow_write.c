// Preloaded: each store takes large writes one at a time, at DISK_MB_S.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pwrite64(int file, const void *bytes, size_t count, off_t offset) {
    char link[64], path[4096] = "", *end;
    if (count >= 1 << 20 && sprintf(link, "/proc/thread-self/fd/%d", file) && readlink(link, path, sizeof path - 1) > 0 && (end = strstr(path, "/drafts/"))) {
        *end = 0;
        int store = open(path, O_RDONLY);
        flock(store, LOCK_EX), usleep(count / atoi(getenv("DISK_MB_S"))), close(store);
    }
    return syscall(SYS_pwrite64, file, bytes, count, offset);
}
