// A forked child feeds a command through a named pipe. The program exits while that command is being started.
#include <fcntl.h>
#include <pthread.h>
#include <spawn.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

static void *spawn(void *unused) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, 1, "copy", O_WRONLY | O_CREAT, 0600);
  posix_spawn_file_actions_addopen(&actions, 0, "pipe", O_RDONLY, 0);
  posix_spawn(0, "/bin/cat", &actions, 0, (char *[]){"cat", 0}, 0);
  return 0;
}

int main(void) {
  mkfifo("pipe", 0600);
  if (!fork()) {
    while (access("copy", F_OK)) usleep(10000);
    sleep(1);
    _exit(write(open("pipe", O_WRONLY), "line\n", 5) != 5);
  }
  pthread_t thread;
  pthread_create(&thread, 0, spawn, 0);
  while (access("copy", F_OK)) usleep(10000);
  exit(0);
}
