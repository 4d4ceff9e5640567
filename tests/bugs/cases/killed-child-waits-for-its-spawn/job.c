#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

int main(int argc, char **argv) {
  mkfifo("pipe", 0600);
  pid_t worker = fork();
  if (!worker) {
    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_addopen(&actions, 0, "pipe", O_RDONLY, 0);
    if (argc > 1) open("pipe", O_RDONLY);
    _exit(posix_spawn(&worker, "/bin/true", &actions, NULL, argv, environ));
  }
  usleep(500000);
  kill(worker, SIGKILL);
  int tries = 50;
  while (tries && !waitpid(worker, NULL, WNOHANG)) {
    usleep(100000);
    tries--;
  }
  open("pipe", O_RDWR);
  usleep(500000);
  puts(tries ? "it ended" : "it outlives SIGKILL");
}
