// Has a command send it each signal that is named, and counts those that have come when that has ended.
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static volatile int count;
static void note(int signal) { count++; }
int main(int argc, char **argv) {
  for (int number = 1; number < 65; number++)
    if (number != SIGCHLD) signal(number, note);
  while (*++argv) {
    char command[99];
    sprintf(command, "bash -c 'kill -%s %d'; true", *argv, getpid()), system(command);
  }
  printf("%d\n", count);
}
