// Reads a word from the command $CHILD, and prints it once the file $1 exists.
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char **argv) {
  char word[99];
  FILE *child = popen(getenv("CHILD"), "r");
  if (fscanf(child, "%98s", word) != 1 || pclose(child)) return 3;
  fputs("loaded\n", stderr);
  while (access(argv[1], F_OK)) usleep(20000);
  puts(word);
}
