// Preloaded: while the file CRAWL exists, each process gets one large write in 3 s.
#define _GNU_SOURCE
#include <pthread.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

ssize_t pwrite64(int file, const void *bytes, size_t length, off_t offset) {
    static pthread_mutex_t disk = PTHREAD_MUTEX_INITIALIZER;
    if (length >= 4096) {
        struct timespec left = {3, 0};
        pthread_mutex_lock(&disk);
        if (!access(getenv("CRAWL"), F_OK)) while (nanosleep(&left, &left)) {}
        pthread_mutex_unlock(&disk);
    }
    return syscall(SYS_pwrite64, file, bytes, length, offset);
}
