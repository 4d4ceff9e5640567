#include <stdio.h>
#include <unistd.h>

int main(void) {
  for (;; usleep(200000)) fputs("running\n", stderr);
}
