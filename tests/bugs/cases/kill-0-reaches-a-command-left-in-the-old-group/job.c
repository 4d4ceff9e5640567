// It starts a filter for its results, then leads a group of its own, so that `kill(0)` ends only its workers.
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

int main(int argc, char **argv) {
  FILE *results = popen("touch started; sort >results", "w");
  while (access("started", F_OK)) usleep(10000);
  setpgid(0, 0);
  pid_t worker = fork();
  if (!worker) for (;;) pause();
  fputs("b\na\n", results), fflush(results);
  signal(SIGTERM, SIG_IGN);
  kill(strcmp(argv[1], "group") ? worker : 0, SIGTERM);
  waitpid(worker, 0, 0);
  pclose(results);
}
