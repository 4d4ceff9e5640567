#include <stdio.h>
#include <unistd.h>
char *setting(void);
int main(void) {
  fputs("working\n", stderr);
  while (access("../go", F_OK)) usleep(20000);
  printf("result for %s\n", setting());
}
