// program DIR: takes one turn under a `mkdir` lock. At each step it waits for a file of that name in DIR.
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>
static void meet(const char *directory, const char *word) {
  char name[4096];
  snprintf(name, sizeof name, "%s/%s", directory, word), fprintf(stderr, "%s\n", word);
  while (access(name, F_OK)) usleep(20000);
}
int main(int argc, char **argv) {
  meet(argv[1], "one");
  if (mkdir("lock", 0700)) return puts("somebody else does this work"), 0;
  meet(argv[1], "two");
  puts("done"), rmdir("lock");
  meet(argv[1], "end");
}
