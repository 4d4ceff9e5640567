// Copies its input, and waits for the file $1 after 20,000 lines.
#include <stdio.h>
#include <unistd.h>
int main(int argc, char **argv) {
  char line[99];
  for (int i = 0; fgets(line, sizeof line, stdin); i++) {
    fputs(line, stdout);
    if (i == 20000) fputs("half\n", stderr);
    while (i == 20000 && access(argv[1], F_OK)) usleep(20000);
  }
}
