// Preloaded: once the file $PAUSE exists, a daemon that calls another while it has a worker deletes that file, and stops.
#define _GNU_SOURCE
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

static pid_t daemon_pid;

__attribute__((constructor)) static void note_daemon(int count, char **words) {
    if (count > 1 && !strcmp(words[1], "node")) daemon_pid = getpid();
}

static int has_worker(void) {
    siginfo_t child;
    return !waitid(P_ALL, 0, &child, WEXITED | WNOHANG | WNOWAIT);
}

int connect(int socket, const void *address, unsigned length) {
    if (getpid() == daemon_pid && has_worker() && !unlink(getenv("PAUSE"))) raise(SIGSTOP);
    return syscall(SYS_connect, socket, address, length);
}
