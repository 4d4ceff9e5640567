// beside save FILE: stores at both ends of a page of the mapped file, and saves it, until there is a file `go`.
// beside short FILE: holds 12 MiB of another file, and keeps making a write that a limit on its size cuts short in that page.
// beside once FILE WAY: stores in the middle of that page, for `short` just after a write. beside check FILE: fails if that has gone.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

#define LEN (12 << 20)
#define PAGE (LEN - 16384)

int main(int argc, char **argv) {
  int file = open(argv[2], O_RDWR);
  volatile long *all = mmap(0, LEN, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0), *page = all + PAGE / 8;
  if (!strcmp(argv[1], "once")) {
    for (long seen = page[0], tries = 0; !strcmp(argv[3], "short") && page[0] == seen && tries < 100000000; tries++) {}
    return page[256] = 42, 0;
  }
  if (!strcmp(argv[1], "check")) return page[256] != 42;
  long is_cut = 0;
  static char bytes[3 * 4096];
  // Unlike a named file's, these pages are not given up at a write.
  int held = memfd_create("held", 0);
  static char content[LEN];
  pwrite(held, content, pread(file, content, LEN, 0), 0);
  volatile char *more = mmap(0, LEN, PROT_READ | PROT_WRITE, MAP_SHARED, held, 0);
  for (long at = 0; at < LEN; at += 4096) more[at];
  close(creat("started", 0600));
  for (long n = 0; n % 64 || access("go", F_OK); n++) {
    if (!strcmp(argv[1], "save")) {
      page[0]++, page[511]++;
      msync((void *)page, 4096, MS_ASYNC);
      continue;
    }
    bytes[4096]++;
    if (pwrite(file, bytes, sizeof bytes, PAGE - 4096) < sizeof bytes && !is_cut++) close(creat("cut", 0600));
    pwrite(file, bytes, 1, 0);
  }
}
