// Another process raises the first byte of every MiB of "data", from the first to the last. So the job must never find the first behind a later one.
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
enum { MIB = 1 << 20, PIECES = 512 };
int main(int count, char **args) {
  int file = open("data", strcmp(args[1], "other") ? O_RDONLY : O_RDWR);
  if (!strcmp(args[1], "other")) {
    while (access("begun", F_OK)) usleep(1000);
    for (long piece = 0; piece < PIECES; piece++) pwrite(file, "\1", 1, piece * MIB);
    return 0;
  }
  volatile char *bytes = mmap(0, (long)PIECES * MIB, PROT_READ, MAP_SHARED, file, 0);
  FILE *child = strcmp(args[1], "child") ? 0 : popen("cat", "w");
  bytes[0];
  close(creat("held", 0600));
  while (access("go", F_OK)) usleep(1000);
  close(creat("begun", 0600));
  for (long piece = 1; !bytes[piece * MIB]; piece = piece % (PIECES - 1) + 1) usleep(200);
  printf(bytes[0] ? "right" : "wrong");
  if (child) pclose(child);
}
