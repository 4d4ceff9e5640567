#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>
static char all[1 << 16];
int main(void) {
  // The sleeps only give the bug its chance: a checkpoint falls due, and the pieces come one by one.
  FILE *in = popen("sleep 2; for i in $(seq 12); do head -c 4096 /dev/zero; sleep .05; done", "r");
  wait(NULL);
  printf("%zd\n", read(fileno(in), all, sizeof all));
}
