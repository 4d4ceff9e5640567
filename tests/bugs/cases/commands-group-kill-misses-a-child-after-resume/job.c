#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

int main(void) {
  char command[40];
  int status;
  pid_t worker = fork();
  if (!worker)
    setpgid(0, 0);
  else
    fclose(fopen("begun", "w"));
  for (int i = 0; i < 30; i++) usleep(100000);
  if (!worker) return sleep(3);
  sprintf(command, "kill -TERM -%d", worker);
  system(command);
  wait(&status);
  fprintf(fopen("out", "w"), "%d\n", status);
}
