// job END [backup]: writes `table` anew with its number plus one, and then waits for END. It may first rename the old one.
#include <stdio.h>
#include <unistd.h>
int main(int argc, char **argv) {
  int number;
  FILE *file = fopen("table", "r");
  if (fscanf(file, "%d", &number) != 1 || fclose(file) || (argc > 2 && rename("table", "table.bak"))) return 2;
  file = fopen("table", "w");
  if (fprintf(file, "%d\n", number + 1) < 0 || fclose(file)) return 2;
  fputs("ready\n", stderr);
  while (access(argv[1], F_OK)) usleep(10000);
}
