#include <fcntl.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static void wake(int signal) {}
int main(int argc, char **argv) {
  if (argc == 1) {
    if (!fork()) sleep(14), creat("forked", 0600);
  } else if (!strcmp(argv[1], "alarm")) {
    if (!fork()) signal(SIGALRM, wake), alarm(7), pause(), sleep(7), creat("alarmed", 0600);
  } else if (!strcmp(argv[1], "pause")) {
    if (!fork()) for (;;) pause();
  } else {
    system(argv[1]);
  }
}
