#define _GNU_SOURCE
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

int main(int argc, char **argv) {
  int ends[2];
  pipe(ends);
  if (!fork()) {
    setpgid(0, 0);
    if (!fork()) {
      if (argc == 1) raise(SIGSTOP);
      _exit(0);
    }
    waitpid(-1, NULL, WUNTRACED);
    _exit(0);
  }
  pid_t group = wait(NULL);
  close(ends[1]);
  struct pollfd input = {ends[0], POLLIN};
  int has_ended = poll(&input, 1, 3000);
  if (!has_ended) kill(-group, SIGKILL);
  puts(has_ended ? "the pipe has ended" : "the orphan keeps the pipe open");
}
