// Receives with MSG_WAITALL until the stream ends. Its peer sends a little, and resets the connection once there is a file `go`.
#include <arpa/inet.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>
static struct itimerval hour = {{0, 0}, {3600, 0}};
int main(void) {
  static char buffer[4096];
  struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof address;
  int listener = socket(AF_INET, SOCK_STREAM, 0), in = socket(AF_INET, SOCK_STREAM, 0);
  bind(listener, (void *)&address, size), listen(listener, 1), getsockname(listener, (void *)&address, &size);
  connect(in, (void *)&address, size);
  // The peer is not its child.
  if (!fork()) {
    if (fork()) _exit(0);
    int out = accept(listener, 0, 0);
    close(in), write(out, buffer, 100);
    while (access("go", F_OK)) usleep(20000);
    setsockopt(out, SOL_SOCKET, SO_LINGER, &(struct linger){1, 0}, sizeof(struct linger));
    _exit(0);
  }
  // A timer on CPU time cannot be adopted, and shows only after the stop.
  wait(0), close(listener), setitimer(ITIMER_VIRTUAL, &hour, 0), close(creat("started", 0600));
  long count, all = 0;
  while ((count = recv(in, buffer, sizeof buffer, MSG_WAITALL)) > 0) all += count;
  printf("%ld %s\n", all, count == 0 ? "end" : errno == ECONNRESET ? "reset" : "other");
}
