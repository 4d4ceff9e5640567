// Exits while the child of a spawn waits for a writer that never comes.
#include <fcntl.h>
#include <pthread.h>
#include <spawn.h>
#include <stdlib.h>
#include <sys/mman.h>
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
  int file = open("data", O_RDWR | O_CREAT | O_TRUNC, 0600);
  ftruncate(file, 1);
  *(char *)mmap(0, 1, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0) = 's';
  unlink("begun"), unlink("pipe"), mkfifo("pipe", 0600);
  pthread_t thread;
  pthread_create(&thread, 0, spawn, 0);
  while (access("begun", F_OK)) usleep(10000);
  usleep(100000);
  exit(7);
}
