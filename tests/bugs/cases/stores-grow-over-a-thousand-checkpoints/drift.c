// For each byte of ./more, four threads each store to 20 random pages of 2 MiB. For each eighth they add 64 KiB that then stay as they are.
// They check it all once ./end exists.
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>
enum { THREADS = 4, HOT = 2 << 17, COLD = 8 << 17, STEP = 64 << 7 };
static volatile uint64_t is_over, allowed;
static uint64_t mix(uint64_t x) { x = (x + 1) * 0x9e3779b97f4a7c15; x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9; return x ^ x >> 31; }
static void *work(void *unused) {
  uint64_t *words = malloc((HOT + COLD) * 8), filled = 0, steps = 0, sum = 0;
  while (!is_over) {
    uint64_t goal = HOT + steps / 160 * STEP;
    for (; filled < goal && filled < HOT + COLD; filled++) words[filled] = mix((uintptr_t)&words[filled]);
    if (steps < allowed) words[mix(steps) % HOT] += steps, steps++;
    else usleep(5000);
  }
  for (uint64_t i = 0; i < filled; i++) sum += words[i] - mix((uintptr_t)&words[i]);
  if (sum != steps * (steps - 1) / 2) puts("wrong"), exit(1);
  return 0;
}
int main(void) {
  pthread_t threads[THREADS];
  for (int i = 0; i < THREADS; i++) pthread_create(&threads[i], 0, work, 0);
  for (struct stat more; access("end", F_OK); usleep(5000))
    if (!stat("more", &more)) allowed = 20 * more.st_size;
  is_over = 1;
  for (int i = 0; i < THREADS; i++) pthread_join(threads[i], 0);
  puts("right");
}
