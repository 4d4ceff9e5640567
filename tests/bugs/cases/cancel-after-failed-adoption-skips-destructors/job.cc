// A thread writes to a pipe that nobody reads. It is cancelled once there is a file `go`.
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/eventfd.h>
#include <unistd.h>
static int ends[2];
struct Guard { ~Guard() { puts("destroyed"); } };
static void *writer(void *) {
  static char buffer[1 << 20];
  Guard guard;
  for (;;) write(ends[1], buffer, sizeof buffer);
}
int main() {
  pthread_t thread;
  // An eventfd cannot be adopted.
  pipe(ends), eventfd(0, 0), pthread_create(&thread, 0, writer, 0), close(creat("started", 0600));
  do usleep(300000); while (access("go", F_OK));
  pthread_cancel(thread), pthread_join(thread, 0);
}
