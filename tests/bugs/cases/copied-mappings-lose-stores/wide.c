// Makes each shared mapping of a file too long to be direct. Nothing uses the added part.
#include <sys/mman.h>
void *__real_mmap(void *, size_t, int, int, int, off_t);
void *__wrap_mmap(void *at, size_t len, int prot, int flags, int fd, off_t offset) {
  if (!at && fd >= 0 && flags & MAP_SHARED && len < 1 << 20) len = 1 << 20;
  return __real_mmap(at, len, prot, flags, fd, offset);
}
