// Needs 256 MiB. Without an argument it allows itself 128.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>

int main(int argc, char **argv) {
  if (argc == 1) setrlimit(RLIMIT_AS, &(struct rlimit){128 << 20, 128 << 20});
  for (int i = 0; i < 256; i++) {
    char *volatile block = malloc(1 << 20);
    if (!block) return puts("gave up") < 0;
    memset(block, 1, 1 << 20);
  }
  puts("solved");
}
