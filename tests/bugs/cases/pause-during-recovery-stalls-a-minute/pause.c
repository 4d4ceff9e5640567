// Preloaded: once the file $PAUSE exists, the first daemon that writes a segment deletes it, and stops.
#define _GNU_SOURCE
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static pid_t daemon_pid;

__attribute__((constructor)) static void note_daemon(int count, char **words) {
    if (count > 1 && !strcmp(words[1], "node")) daemon_pid = getpid();
}

ssize_t pwrite64(int file, const void *bytes, size_t length, off_t offset) {
    if (getpid() == daemon_pid && !unlink(getenv("PAUSE"))) raise(SIGSTOP);
    return syscall(SYS_pwrite64, file, bytes, length, offset);
}
