// Sends one message over a blocking connection with one call. Natively that call sends all of it.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>
enum { ALL = 64 << 20 };
static struct itimerval hour = {{0, 0}, {3600, 0}};
int main(void) {
  static char buffer[1 << 16];
  struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof address;
  int listener = socket(AF_INET, SOCK_STREAM, 0), out = socket(AF_INET, SOCK_STREAM, 0);
  bind(listener, (void *)&address, size), listen(listener, 1), getsockname(listener, (void *)&address, &size);
  connect(out, (void *)&address, size);
  // The reader is not its child.
  if (!fork()) {
    if (fork()) _exit(0);
    int in = accept(listener, 0, 0);
    close(out);
    while (access("go", F_OK)) usleep(20000);
    while (read(in, buffer, sizeof buffer) > 0) {}
    _exit(0);
  }
  // A timer on CPU time cannot be adopted, and shows only after the stop.
  wait(0), close(listener), setitimer(ITIMER_VIRTUAL, &hour, 0), close(creat("started", 0600));
  struct mmsghdr message = {{.msg_iov = &(struct iovec){calloc(1, ALL), ALL}, .msg_iovlen = 1}};
  sendmmsg(out, &message, 1, 0);
  long count = message.msg_len;
  printf("%ld of %d bytes were sent\n", count, ALL);
  return count != ALL;
}
