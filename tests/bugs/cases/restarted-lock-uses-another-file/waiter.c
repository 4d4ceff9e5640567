#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/file.h>
#include <unistd.h>
static volatile int wanted[2], locks;
static void *take(void *by_range) {
  struct flock all = {F_WRLCK};
  int failed = by_range ? fcntl(wanted[1], F_OFD_SETLKW, &all) : flock(wanted[0], LOCK_EX);
  return __sync_fetch_and_add(&locks, failed ? 100 : 1), NULL;
}
int main(int argc, char **argv) {
  pthread_t threads[2];
  int owner = creat("first", 0600);
  flock(owner, LOCK_EX), fcntl(owner, F_OFD_SETLK, &(struct flock){F_WRLCK});
  for (long i = 0; i < 2; i++) wanted[i] = open("first", O_RDWR), pthread_create(&threads[i], 0, take, (void *)i);
  sleep(3);
  for (int i = 0; i < 2; i++) dup2(creat("second", 0600), wanted[i]);
  close(creat("ready", 0600));
  while (access(argv[1], F_OK)) usleep(50000);
  sleep(1);
  int early = locks;
  close(owner);
  for (int i = 0; i < 2; i++) pthread_join(threads[i], 0);
  puts(early ? "locked the other file" : locks == 2 ? "waited" : "failed");
}
