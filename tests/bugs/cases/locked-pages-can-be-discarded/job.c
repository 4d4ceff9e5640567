#include <errno.h>
#include <stdio.h>
#include <sys/mman.h>

int main(void) {
  volatile char *page = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  *page = 1;
  if (mlock((void *)page, 4096)) return 1;
  int is_refused = madvise((void *)page, 4096, MADV_DONTNEED) && errno == EINVAL;
  puts(is_refused && *page ? "kept" : "the locked page was discarded");
}
