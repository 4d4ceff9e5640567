// A team fills 192 MiB. Once ./go exists, one thread moves that block with mremap. A timer's handler reads both of its ends by
// the old address, if that is still mapped. Then the thread checks every word.
#define _GNU_SOURCE
#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <unistd.h>
enum { THREADS = 8, WORDS = 192 << 17 };
static uint64_t *block;
static volatile int ticks;
static uint64_t mix(uint64_t x) { x = (x + 1) * 0x9E3779B97F4A7C15; x ^= x >> 29; x *= 0xBF58476D1CE4E5B9; return x ^ x >> 32; }
static void *fill(void *n) {
  for (uint64_t i = WORDS / THREADS * (uint64_t)n, end = i + WORDS / THREADS; i < end; i++) block[i] = mix(i);
  return 0;
}
static void look(int signal) {
  unsigned char is_there;
  ticks++;
  if (!mincore(block, 4096, &is_there) && (block[0] != mix(0) || block[WORDS - 1] != mix(WORDS - 1))) write(1, "half moved\n", 11), _exit(1);
}
int main(void) {
  pthread_t team[THREADS];
  block = mmap(0, WORDS * 8 + 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  mprotect(block + WORDS, 4096, PROT_NONE);
  for (uint64_t n = 0; n < THREADS; n++) pthread_create(team + n, 0, fill, (void *)n);
  for (uint64_t n = 0; n < THREADS; n++) pthread_join(team[n], 0);
  fputs("filled\n", stderr);
  while (access("go", F_OK)) usleep(10000);
  signal(SIGALRM, look);
  setitimer(ITIMER_REAL, &(struct itimerval){{0, 50000}, {0, 50000}}, 0);
  fputs("moving\n", stderr);
  uint64_t *moved = mremap(block, WORDS * 8, WORDS * 9, MREMAP_MAYMOVE);
  fputs("moved\n", stderr);
  for (int before = ticks; ticks == before;) usleep(1000);
  for (uint64_t i = 0; i < WORDS; i++) if (moved[i] != mix(i)) return puts("wrong"), 1;
  puts("right");
}
