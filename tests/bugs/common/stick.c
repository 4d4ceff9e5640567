// Preloaded into a file server. Once the file $ARMED exists, it stops at the sixth look at the log. A checkpoint makes three before its cut.
#include <fcntl.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int lstat64(const char *path, void *status) {
    static int looks;
    if (strstr(path, "log") && !access(getenv("ARMED"), F_OK) && ++looks == 6) kill(getpid(), SIGSTOP);
    return syscall(SYS_newfstatat, AT_FDCWD, path, status, AT_SYMLINK_NOFOLLOW);
}

int lstat(const char *path, void *status) { return lstat64(path, status); }
int __lxstat64(int version, const char *path, void *status) { return lstat64(path, status); }
