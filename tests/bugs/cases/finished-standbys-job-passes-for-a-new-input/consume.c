// consume GATE [keep]: reads "batch", waits for GATE, writes "result", and removes its input as gzip does.
#include <stdio.h>
#include <unistd.h>
int main(int argc, char **argv) {
  char line[64];
  FILE *in = fopen("batch", "r");
  if (!in || !fgets(line, sizeof line, in) || fclose(in)) return 1;
  fputs("waiting\n", stderr);
  while (access(argv[1], F_OK)) usleep(20000);
  FILE *out = fopen("result", "w");
  return !out || fputs(line, out) < 0 || fclose(out) || (argc < 3 && unlink("batch"));
}
