#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/file.h>
#include <unistd.h>
static volatile int wanted, has_lock;
static void *take(void *unused) { return has_lock = !flock(wanted, LOCK_EX), NULL; }
int main(int argc, char **argv) {
  pthread_t thread;
  flock(creat("first", 0600), LOCK_EX);
  wanted = open("first", O_RDONLY);
  pthread_create(&thread, 0, take, 0), sleep(1);
  dup2(creat("second", 0600), wanted), close(creat("ready", 0600));
  while (access(argv[1], F_OK)) usleep(50000);
  sleep(1), puts(has_lock ? "locked the other file" : "waited");
}
