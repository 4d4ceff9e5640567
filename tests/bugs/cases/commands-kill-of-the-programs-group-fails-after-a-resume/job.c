// It leads a group, with one forked worker. Once `go` appears, it runs a command that signals that group.
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

static volatile sig_atomic_t has_heard;
static void hear(int signal) { has_heard = 1; }

int main(int argc, char **argv) {
  setpgid(0, 0);
  pid_t worker = fork();
  if (!worker) {
    usleep(1000), fclose(fopen("ready", "w"));
    for (;;) pause();
  }
  signal(SIGUSR1, hear);
  while (access("go", F_OK)) usleep(20000);
  system(argv[1]);
  int has_ended = 0;
  for (int i = 0; i < 500 && !(has_ended && has_heard); i++) usleep(50000), has_ended |= waitpid(worker, 0, WNOHANG) > 0;
  printf("program %d, worker %d\n", has_heard, has_ended);
  if (!has_ended) kill(worker, SIGKILL), wait(0);
}
