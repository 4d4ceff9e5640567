#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>
int main(void) {
  char command[80];
  int child = fork(), status;
  while (!child) pause();
  usleep(500000), close(creat("ready", 0600));
  for (int i = 0; i < 50; i++) usleep(100000);
  // If the old pid is a stranger's by now, this does it no harm.
  sprintf(command, "kill -0 %d", child);
  status = system(command);
  if (status) return kill(child, SIGKILL), wait(0), 3;
  // The shell looks for itself that no stranger has it.
  sprintf(command, "[ -e /proc/%d ] && exit 9; kill -USR1 %d", child, child);
  if (system(command) == 9 << 8) kill(child, SIGUSR1);
  alarm(20), waitpid(child, &status, 0);
  return status == SIGUSR1 ? 0 : 4;
}
