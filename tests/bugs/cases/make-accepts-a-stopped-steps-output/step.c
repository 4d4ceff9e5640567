// step FILE: writes 60 lines, and waits half way until there is a file `go`.
#include <stdio.h>
#include <unistd.h>

int main(int count, char **words) {
  FILE *out = count > 1 ? fopen(words[1], "w") : stdout;
  for (int line = 1; line <= 60; line++) {
    fprintf(out, "%d\n", line);
    fflush(out);
    while (line == 30 && access("../go", F_OK) != 0) usleep(10000);
  }
}
