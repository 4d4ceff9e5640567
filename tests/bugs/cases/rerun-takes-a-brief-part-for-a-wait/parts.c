// Looks for `mask` before each part, until ../signs/one has come. It prints what the first and the last found.
#include <stdio.h>
#include <unistd.h>
int main(void) {
  int first = !access("mask", F_OK), last, is_last;
  fputs("one\n", stderr);
  do usleep(20000), is_last = !access("../signs/one", F_OK), last = !access("mask", F_OK);
  while (!is_last);
  printf("%s %s\n", first ? "masked" : "plain", last ? "masked" : "plain");
}
