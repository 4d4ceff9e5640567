// Reads a word, closes standard input, and prints the word once the file $1 exists.
#include <stdio.h>
#include <unistd.h>
int main(int argc, char **argv) {
  char word[99];
  if (scanf("%98s", word) != 1 || fclose(stdin)) return 3;
  fputs("loaded\n", stderr);
  while (access(argv[1], F_OK)) usleep(20000);
  puts(word);
}
