#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>
static int child;
static int after(const char *signal, int options) {
  char command[40];
  int status;
  sprintf(command, "kill -%s %d", signal, child), system(command);
  return waitpid(child, &status, options), status;
}
int main(void) {
  child = fork();
  while (!child) pause();
  for (int i = 0; i < 2; i++)
    if (!WIFSTOPPED(after("STOP", WUNTRACED)) || !WIFCONTINUED(after("CONT", WCONTINUED))) return 3;
  return WTERMSIG(after("TERM", 0)) != 15;
}
