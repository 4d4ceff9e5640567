// Fills a large mapping, and says whether glibc's lseek is still as it is in its file.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { BYTES = 32 << 20 };

int main(void) {
    char *table = mmap(0, BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    memset(table, 1, BYTES);

    char *code = dlsym(RTLD_NEXT, "lseek"), stored[32];
    Dl_info library;
    if (!dladdr(code, &library)) return 1;
    off_t offset = code - (char *)library.dli_fbase;
    if (pread(open(library.dli_fname, O_RDONLY), stored, sizeof stored, offset) != sizeof stored) return 1;
    puts(memcmp(code, stored, sizeof stored) ? "rewritten" : "intact");
    return memchr(table, 0, BYTES) != NULL;
}
