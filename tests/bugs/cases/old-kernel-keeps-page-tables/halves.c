// Preloaded. It drops pages in two calls, so that the kernel frees no page table.
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

int madvise(void *start, size_t len, int advice) {
    size_t first = advice == MADV_DONTNEED && len == 2 << 20 ? len / 2 : 0;
    if (first) syscall(SYS_madvise, start, first, advice);
    return syscall(SYS_madvise, (char *)start + first, len - first, advice);
}
