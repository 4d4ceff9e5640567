#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static void leave(int number) { _exit(3); }

int main(void) {
  const int fatal[] = {SIGHUP, SIGINT, SIGPIPE, SIGTERM, SIGXCPU};
  for (int i = 0; i < 5; i++) signal(fatal[i], leave);
  for (int i = 0; i < 200000; i++) printf("%d\n", i);
}
