// move END: renames the directory "work" to "results", and ends once END exists.
#include <stdio.h>
#include <unistd.h>
int main(int argc, char **argv) {
  if (rename("work", "results")) return 1;
  while (access(argv[1], F_OK)) usleep(20000);
  puts("done");
}
