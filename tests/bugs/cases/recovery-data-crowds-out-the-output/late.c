// late WAY GATE: fills 30 MiB of memory, waits until GATE exists, does as WAY says, and writes 60 MiB to "out".
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
static unsigned long heap[30 << 17];
int main(int argc, char **argv) {
  unsigned long x = 1;
  char name[1 << 16];
  int creates = !strcmp(argv[1], "create");
  for (long i = 0; i < 30 << 17 && !creates; i++) x ^= x << 13, x ^= x >> 7, x ^= x << 17, heap[i] = x;
  close(creat("waiting", 0644));
  while (access(argv[2], F_OK)) usleep(10000);
  if (!strcmp(argv[1], "delete")) unlink("in");
  if (!strcmp(argv[1], "pipe")) while (read(0, name, sizeof name) > 0) {}
  for (int i = 0; i < 190 && creates; i++) sprintf(name, "part%d", i), close(creat(name, 0644));
  FILE *out = fopen("out", "w");
  if (!out || !strcmp(argv[1], "allocate") && posix_fallocate(fileno(out), 0, 2 * sizeof heap)) return 1;
  for (int i = 0; i < 2; i++) fwrite(heap, sizeof heap, 1, out);
  fclose(out);
  return 0;
}
