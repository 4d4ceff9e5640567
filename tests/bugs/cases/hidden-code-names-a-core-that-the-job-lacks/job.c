// job WAY CODE: runs harmless code, puts CODE in its place, runs that to ask for its core, and erases it.
#define _GNU_SOURCE
#include <pthread.h>
#include <sched.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

// They are kept inverted, so that the file has none.
static volatile unsigned char codes[][8] = {
  {0xff, 0xff, 0xff, 0xff},                   // to erase
  {0xce, 0x3f, 0x3c},                         // xor eax, eax; ret
  {0xf0, 0xfe, 0x06, 0x76, 0x37, 0x3c},       // rdtscp; mov eax, ecx; ret
  {0x0c, 0xf0, 0x38, 0x07, 0x3c},             // rdpid rax; ret
  {0x77, 0xfa, 0xf7, 0xff, 0xff, 0xff, 0x3c}, // mov [rip + 8], al; ret
};
enum { ERASED, PLAIN, RDTSCP, RDPID, ITSELF, ALL = PROT_READ | PROT_WRITE | PROT_EXEC };
__asm__(".text; .balign 4096; room: .fill 4096, 1, 0xc3");
extern unsigned char room[];
static unsigned char *at;
static char *way;

static int is(char *name) { return !strcmp(way, name); }

static void *store(void *which) {
  unsigned char code[8];
  int ends[2];
  for (int i = 0; i < 8; i++) code[i] = ~codes[(long)which][i];
  if (is("patch")) mprotect(room, 4096, PROT_READ | PROT_WRITE);
  if (is("read")) pipe(ends), write(ends[1], code, 8), read(ends[0], at, 8);
  else memcpy(at, code, 8);
  if (is("patch")) mprotect(room, 4096, PROT_READ | PROT_EXEC);
  return 0;
}

static void put(long which) {
  pthread_t other;
  if (is("thread")) pthread_create(&other, 0, store, (void *)which), pthread_join(other, 0);
  else store((void *)which);
}

int main(int argc, char **argv) {
  unsigned char stack[8], *pages = mmap(0, 8192, ALL, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  int which = !strcmp(argv[2], "rdpid") ? RDPID : !strcmp(argv[2], "rdtscp") ? RDTSCP : PLAIN, status, gate[2];
  way = argv[1];
  at = is("stack") ? stack : is("patch") ? room : is("edge") ? pages + 4094 : pages;
  if (is("child")) {
    // It waits for its parent, and so gets memory of its own.
    if (pipe(gate)) return 2;
    if (fork()) return write(gate[1], "", 1), wait(&status), status != 0;
    read(gate[0], stack, 1);
  }
  put(is("itself") ? ITSELF : PLAIN), ((int (*)(void))at)();
  put(which);
  int core = ((int (*)(void))at)() & 0xfff;
  put(ERASED);
  cpu_set_t own;
  sched_getaffinity(0, sizeof own, &own);
  if (which == PLAIN || CPU_ISSET(core, &own)) puts("own"); else printf("core %d\n", core);
}
