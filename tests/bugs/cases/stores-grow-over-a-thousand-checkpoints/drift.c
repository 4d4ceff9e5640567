// Four threads each add 64 KiB of pages that then stay as they are, up to 8 MiB, and keep storing to random pages of 2 MiB more.
// They check it all once ./end exists.
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
enum { THREADS = 4, HOT = 2 << 17, COLD = 8 << 17, STEP = 64 << 7 };
static volatile int is_over;
static uint64_t mix(uint64_t x) { x = (x + 1) * 0x9e3779b97f4a7c15; x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9; return x ^ x >> 31; }
static void *work(void *unused) {
  uint64_t *words = malloc((HOT + COLD) * 8), filled = 0, steps = 0, sum = 0;
  for (; !is_over; steps++, usleep(5000)) {
    uint64_t goal = HOT + steps / 40 * STEP;
    for (; filled < goal && filled < HOT + COLD; filled++) words[filled] = mix((uintptr_t)&words[filled]);
    words[mix(steps) % HOT] += steps;
  }
  for (uint64_t i = 0; i < filled; i++) sum += words[i] - mix((uintptr_t)&words[i]);
  if (sum != steps * (steps - 1) / 2) puts("wrong"), exit(1);
  return 0;
}
int main(void) {
  pthread_t threads[THREADS];
  for (int i = 0; i < THREADS; i++) pthread_create(&threads[i], 0, work, 0);
  while (access("end", F_OK)) usleep(50000);
  is_over = 1;
  for (int i = 0; i < THREADS; i++) pthread_join(threads[i], 0);
  puts("right");
}
