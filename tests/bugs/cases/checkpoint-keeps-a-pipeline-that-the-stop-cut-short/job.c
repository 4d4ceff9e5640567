#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(void) {
  if (system("sh ../producer | sort >sorted")) return 1;
  for (int i = 0; i < 30; i++) usleep(100000);
  FILE *in = fopen("sorted", "r");
  int lines = 0;
  for (int byte; (byte = getc(in)) != EOF;) lines += byte == '\n';
  fprintf(fopen("count", "w"), "%d\n", lines);
}
