// job rdpid|plain WAY: runs generated code on each CPU in turn, and then keeps, unmaps, protects or overwrites it.
#define _GNU_SOURCE
#include <sched.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>

int main(int argc, char **argv) {
  static volatile unsigned char rdpid[] = {0xf3, 0x0f, 0xc7, 0xf8, 0xc3}, plain[] = {0x31, 0xc0, 0x90, 0x90, 0xc3};
  unsigned char *page = mmap(0, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  for (int i = 0; i < 5; i++) page[i] = strcmp(argv[1], "rdpid") ? plain[i] : rdpid[i];
  cpu_set_t all, one;
  sched_getaffinity(0, sizeof all, &all);
  unsigned wrong = 0;
  for (unsigned core = 0; core < CPU_SETSIZE; core++) {
    if (!CPU_ISSET(core, &all)) continue;
    CPU_ZERO(&one);
    CPU_SET(core, &one);
    sched_setaffinity(0, sizeof one, &one);
    wrong += (((unsigned (*)(void))page)() & 4095) != core;
  }
  if (!strcmp(argv[2], "protect")) mprotect(page, 4096, PROT_READ | PROT_WRITE);
  if (!strcmp(argv[2], "unmap")) munmap(page, 4096);
  else if (strcmp(argv[2], "keep")) memset(page, 0, 4096);
  printf("%u", wrong);
}
