// A library to preload. It adds to the word in the file $COUNT for each allocation of a worker's
// threads that miss or handle messages. The others allocate by the clock, whatever the program does.

#define _GNU_SOURCE
#include <fcntl.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <unistd.h>

void *__libc_malloc(size_t), *__libc_calloc(size_t, size_t), *__libc_realloc(void *, size_t);

static atomic_ulong *count;

__attribute__((constructor)) static void map_count(int argc, char **argv) {
    if (argc < 2 || strcmp(argv[1], "worker") != 0) return;
    int file = open(getenv("COUNT"), O_RDWR);
    count = mmap(0, sizeof *count, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    close(file);
}

static void note(void) {
    char name[16];
    prctl(PR_GET_NAME, name);
    if (count && (gettid() == getpid() || !strcmp(name, "guest") || !strcmp(name, "idle"))) ++*count;
}

void *malloc(size_t size) { return note(), __libc_malloc(size); }
void *calloc(size_t items, size_t size) { return note(), __libc_calloc(items, size); }
void *realloc(void *block, size_t size) { return note(), __libc_realloc(block, size); }
