#include <fcntl.h>
#include <stdio.h>
#include <sys/prctl.h>
#include <unistd.h>

int main(void) {
  prctl(PR_SET_PTRACER, PR_SET_PTRACER_ANY);
  close(creat("ready", 0600));
  while (access("go", F_OK)) usleep(10000);
  puts("over");
}
