// Has a forked child, and exits while the child of a spawn waits for a writer that never comes.
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <spawn.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

static void *spawn(void *unused) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, 3, "begun", O_WRONLY | O_CREAT, 0600);
  posix_spawn_file_actions_addopen(&actions, 0, "pipe", O_RDONLY, 0);
  posix_spawn(0, "/bin/true", &actions, 0, (char *[]){"true", 0}, 0);
  return 0;
}

int main(void) {
  int alive[2];
  char nothing;
  pipe2(alive, O_CLOEXEC);
  if (!fork()) {
    close(alive[1]);
    _exit(read(alive[0], &nothing, 1));
  }
  unlink("begun"), unlink("pipe"), mkfifo("pipe", 0600);
  pthread_t thread;
  pthread_create(&thread, 0, spawn, 0);
  while (access("begun", F_OK)) usleep(10000);
  usleep(100000);
  exit(7);
}
