// Stands for the documents' programs. It writes 60 lines, and after 30 waits for the file ../go.
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

int main(int argc, char **argv) {
  for (int i = 1; i + 1 < argc; i++)
    if (!strcmp(argv[i], "-o") || !strcmp(argv[i], "--contigs_out")) freopen(argv[i + 1], "w", stdout);
  for (int line = 1; line <= 60; line++) {
    printf("%d\n", line), fflush(stdout);
    if (line == 30)
      for (mkdir("../waiting", 0777); access("../go", F_OK);) usleep(10000);
  }
}
