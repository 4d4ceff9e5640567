// tabulate TABLE GATE: writes a new TABLE of one row, and waits until GATE exists.
#include <stdio.h>
#include <unistd.h>
int main(int argc, char **argv) {
  FILE *out = fopen(argv[1], "w");
  if (!out || fputs("the job's row\n", out) < 0 || fclose(out)) return 3;
  while (access(argv[2], F_OK)) usleep(20000);
}
