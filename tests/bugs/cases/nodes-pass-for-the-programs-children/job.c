#define _GNU_SOURCE
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

int main(int argc, char **argv) {
  char command[60];
  pid_t helper = fork();
  if (!helper) execl("/bin/sleep", "sleep", "60", NULL);
  sprintf(command, argc > 1 ? "kill -KILL %d" : "exec pkill -KILL -P %d", argc > 1 ? helper : getpid());
  system(command);
  waitpid(helper, NULL, 0);
  sleep(2);
  puts("done");
}
