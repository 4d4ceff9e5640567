// A child asks for 400 MiB under a limit of 200, which it or its parent has set.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>
int main(int argc, char **argv) {
  struct rlimit limit = {200 << 20, 200 << 20};
  int status, is_own = !strcmp(argv[1], "own");
  if (!is_own) setrlimit(RLIMIT_AS, &limit);
  if (strcmp(argv[1], "alone") && fork()) return wait(&status), !!status;
  if (is_own) setrlimit(RLIMIT_AS, &limit);
  char *volatile p = malloc(400 << 20);
  puts(p ? "granted" : "refused");
}
