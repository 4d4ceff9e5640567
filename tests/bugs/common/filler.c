// filler parent DIR MIB COMMAND: fills its heap, and waits for DIR/gate. Then it deletes "input" and runs the command, whatever comes of that.
// filler HOW MIB: puts so much in "out" by one call of that kind, and checks nothing.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/ptrace.h>
#include <sys/sendfile.h>
#include <sys/uio.h>
#include <unistd.h>

long *heap;

static int parent(const char *dir, long len, const char *command) {
  char name[4096];
  heap = malloc(len);
  for (long i = 0; i < len / 8; i++) heap[i] = mrand48() << 32 ^ lrand48();
  sprintf(name, "%s/waiting", dir), close(creat(name, 0644));
  for (sprintf(name, "%s/gate", dir); access(name, F_OK);) usleep(10000);
  unlink("input"), system(command);
  return 0;
}

int main(int argc, char **argv) {
#define IS(how) (!strcmp(argv[1], how))
  if (IS("parent")) return parent(argv[2], atol(argv[3]) << 20, argv[4]);
  long len = atol(argv[2]) << 20;
  int out = open("out", O_RDWR | O_CREAT | O_TRUNC, 0644), zeroes = memfd_create("zeroes", 0);
  char *bytes = calloc(len, 1);
  ftruncate(zeroes, len);
  // A debugger is not followed.
  if (IS("unseen")) ptrace(PTRACE_CONT, 1, 0, 0);
  if (IS("write") || IS("unseen")) write(out, bytes, len);
  if (IS("writev")) writev(out, (struct iovec[]){{bytes, len / 2}, {bytes, len / 2}}, 2);
  if (IS("sendfile")) sendfile(out, zeroes, 0, len);
  if (IS("fallocate")) fallocate(out, 0, 0, len);
  // It reads its standard input into a mapping: to the end, or only until a read is short.
  if (IS("drain") || IS("pages")) {
    ftruncate(out, len);
    char *map = mmap(0, len, PROT_READ | PROT_WRITE, MAP_SHARED, out, 0);
    for (long at = 0, got = 1; at < len && got > 0; at += got)
      if ((got = read(0, map + at, IS("drain") ? len - at : 8192)) < 8192 && IS("pages")) break;
  }
  if (IS("mmap") || IS("read") || IS("past-end")) {
    ftruncate(out, IS("past-end") ? 0 : len);
    char *map = mmap(0, len, PROT_READ | PROT_WRITE, MAP_SHARED, out, 0);
    if (!IS("read")) memset(map, 1, len);
    else for (long at = 0; at < len; at += 4096) read(zeroes, map + at, 4096);
  }
  return 0;
}
