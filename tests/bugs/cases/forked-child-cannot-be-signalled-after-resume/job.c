#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>
int main(void) {
  char command[40];
  int child = fork(), status;
  while (!child) pause();
  usleep(500000), close(creat("ready", 0600));
  for (int i = 0; i < 50; i++) usleep(100000);
  // If the old pid is a stranger's by now, this does it no harm.
  sprintf(command, "kill -0 %d", child);
  status = system(command);
  kill(child, SIGKILL), wait(0);
  return status ? 3 : 0;
}
