// sparse MIB STEP: one thread writes so much, in pages that are STEP KiB apart, and prints whether it is all there once `end` exists.
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int argc, char **argv) {
  long pages = atol(argv[1]) << 8, step = atol(argv[2]) << 7, wrong = 0;
  long *all = mmap(0, pages * step * 8, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  // It takes 25 s or more, since a node looks at its own size once a second.
  for (long i = 0; i < pages; i++) {
    all[i * step] = i + 1;
    if (i % (pages / 250) == 0) usleep(100000);
  }
  fputs("filled\n", stderr);
  while (access("end", F_OK)) usleep(50000);
  for (long i = 0; i < pages; i += 97) wrong += all[i * step] != i + 1;
  puts(wrong ? "wrong" : "right");
}
