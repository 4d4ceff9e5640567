// A thread writes to a pipe that nobody reads. It is cancelled once there is a file `go`.
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/time.h>
#include <unistd.h>
static int ends[2];
struct Guard { ~Guard() { puts("destroyed"); } };
static void *writer(void *) {
  static char buffer[1 << 20];
  Guard guard;
  for (;;) write(ends[1], buffer, sizeof buffer);
}
static struct itimerval hour = {{0, 0}, {3600, 0}};
int main() {
  pthread_t thread;
  // A timer on CPU time cannot be adopted, and shows only after the stop.
  pipe(ends), setitimer(ITIMER_VIRTUAL, &hour, 0), pthread_create(&thread, 0, writer, 0), close(creat("started", 0600));
  do usleep(300000); while (access("go", F_OK));
  pthread_cancel(thread), pthread_join(thread, 0);
}
