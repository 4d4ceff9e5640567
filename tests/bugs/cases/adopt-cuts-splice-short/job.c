// Splices a full pipe to a connection with one call. The peer reads once there is a file `go`.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <fcntl.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>
static char data[1 << 20];
int main(void) {
  struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof address;
  int listener = socket(AF_INET, SOCK_STREAM, 0), out = socket(AF_INET, SOCK_STREAM, 0), little = 1 << 16, ends[2];
  setsockopt(listener, SOL_SOCKET, SO_RCVBUF, &little, sizeof little), setsockopt(out, SOL_SOCKET, SO_SNDBUF, &little, sizeof little);
  bind(listener, (void *)&address, size), listen(listener, 1), getsockname(listener, (void *)&address, &size);
  connect(out, (void *)&address, size);
  // The reader is not its child.
  if (!fork()) {
    if (fork()) _exit(0);
    int in = accept(listener, 0, 0);
    close(out);
    while (access("go", F_OK)) usleep(20000);
    while (read(in, data, sizeof data) > 0) {}
    _exit(0);
  }
  wait(0), close(listener), pipe(ends);
  if (fcntl(ends[1], F_SETPIPE_SZ, sizeof data) < 0) return 2;
  write(ends[1], data, sizeof data);
  long count = splice(ends[0], 0, out, 0, sizeof data, 0);
  printf("%ld of %zu bytes were sent\n", count, sizeof data);
  return count != sizeof data;
}
