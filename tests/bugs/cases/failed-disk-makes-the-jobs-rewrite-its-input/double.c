// double GATES: reads the numbers in `data`, and writes it anew with each doubled. It waits for GATES/N after number N.
#include <stdio.h>
#include <unistd.h>
int main(int argc, char **argv) {
  int all[9], count = 0;
  char gate[999];
  FILE *file = fopen("data", "r");
  while (count < 9 && fscanf(file, "%d", &all[count]) == 1) count++;
  fclose(file), file = fopen("data", "w");
  for (int i = 1; i <= count; i++) {
    fprintf(file, "%d\n", 2 * all[i - 1]), fflush(file);
    fprintf(stderr, "wrote %d\n", i), sprintf(gate, "%s/%d", argv[1], i);
    while (access(gate, F_OK)) usleep(20000);
  }
  return fclose(file);
}
