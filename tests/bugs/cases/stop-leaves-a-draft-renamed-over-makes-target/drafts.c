// Saves its results so far by a draft and a rename, as many programs do. It finishes once argv[2] is there.
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
static void save(const char *draft, const char *name, const char *text) {
  int file = creat(draft, 0644);
  write(file, text, strlen(text)), close(file), rename(draft, name);
}
int main(int argc, char **argv) {
  while (access(argv[2], F_OK)) save(argv[3], argv[1], "half\n"), usleep(5000);
  save(argv[3], argv[1], "whole\n");
}
