// Writes to a pipe that nobody reads, until a signal comes. Another thread sends that once there is a file `go`.
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/time.h>
#include <unistd.h>
static void stop(int signal) {}
static void *sender(void *writer) {
  do usleep(300000); while (access("go", F_OK));
  pthread_kill((pthread_t)writer, SIGUSR1);
  return 0;
}
static struct itimerval hour = {{0, 0}, {3600, 0}};
int main(void) {
  static char buffer[1 << 20];
  int ends[2];
  pthread_t other;
  // A timer on CPU time cannot be adopted, and shows only after the stop.
  pipe(ends), setitimer(ITIMER_VIRTUAL, &hour, 0), signal(SIGUSR1, stop), close(creat("started", 0600));
  pthread_create(&other, 0, sender, (void *)pthread_self());
  write(ends[1], buffer, sizeof buffer);
  puts("stopped");
}
