#define _GNU_SOURCE
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

int main(int argc, char **argv) {
  int lives = 0;
  for (int i = 0; i < (argc > 1 ? 10 : 500) && !lives; i++) {
    pid_t child = fork();
    if (!child) _exit(0);
    waitpid(child, NULL, 0);
    if (argc > 1) usleep(200000);
    lives = !kill(child, 0);
  }
  puts(lives ? "a child lives after its wait" : "all were gone");
}
