#define _GNU_SOURCE
#include <fcntl.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>
static char all[1 << 20];
int main(int argc, char **argv) {
  // The sleeps only give the bug its chance: a checkpoint falls due, and the pieces come one by one.
  char *command[] = {"sh", "-c", "sleep 2; for i in 1 2 3 4; do head -c $0 /dev/zero; sleep .05; done", argv[2], NULL};
  int ends[2];
  pid_t child;
  posix_spawn_file_actions_t actions;
  if (pipe2(ends, O_CLOEXEC) || fcntl(ends[0], F_SETPIPE_SZ, atoi(argv[1])) < 0) return 1;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, ends[1], 1);
  if (posix_spawn(&child, "/bin/sh", &actions, NULL, command, environ)) return 1;
  close(ends[1]);
  wait(NULL);
  printf("%zd\n", read(ends[0], all, sizeof all));
}
