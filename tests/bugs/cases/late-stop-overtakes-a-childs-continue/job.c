#define _GNU_SOURCE
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

int main(int argc, char **argv) {
  int status;
  char text[40];
  pid_t worker = fork();
  if (!worker) _exit(sleep(2));
  sprintf(text, "kill -STOP %d", worker);
  if (argc > 1 ? kill(worker, SIGSTOP) : system(text)) return 1;
  kill(worker, SIGCONT);
  waitpid(worker, &status, WUNTRACED);
  if (status) kill(worker, SIGKILL);
  puts(status ? "it is stopped after its SIGCONT" : "it finished");
}
