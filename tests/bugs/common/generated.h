// Has `__rdtsc` and `__rdtscp` call code that is made at run time.
#define _GNU_SOURCE
#include <string.h>
#include <sys/mman.h>
#include <x86intrin.h>

static unsigned long generated(unsigned *core) {
  // rdtscp; mov [rdi], ecx; shl rdx, 32; or rax, rdx; ret
  static const char bytes[] = "\x0f\x01\xf9\x89\x0f\x48\xc1\xe2\x20\x48\x09\xd0\xc3";
  static const char *volatile code = bytes;
  static void *page;
  if (!page) {
    page = memcpy(mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), code, sizeof bytes);
    mprotect(page, 4096, PROT_READ | PROT_EXEC);
  }
  return ((unsigned long (*)(unsigned *))page)(core);
}

#define __rdtscp generated
#define __rdtsc() generated(&(unsigned){0})
