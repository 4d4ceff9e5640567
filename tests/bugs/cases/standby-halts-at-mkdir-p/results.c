// results FILE: waits for "go", makes FILE's directories as `mkdir -p` does, and writes it.
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>
int main(int argc, char **argv) {
  fputs("waiting\n", stderr);
  while (access("go", F_OK)) usleep(20000);
  for (char *at = argv[1]; (at = strchr(at + 1, '/')); *at = '/') {
    *at = 0;
    if (mkdir(argv[1], 0777) && errno != EEXIST) return 1;
  }
  FILE *out = fopen(argv[1], "w");
  return !out || fputs("42\n", out) < 0 || fclose(out);
}
