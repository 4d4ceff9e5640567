// Receives two messages with one call. The peer sends the second once there is a file `go`.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>
int main(void) {
  struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof address;
  int listener = socket(AF_INET, SOCK_STREAM, 0), in = socket(AF_INET, SOCK_STREAM, 0);
  bind(listener, (void *)&address, size), listen(listener, 1), getsockname(listener, (void *)&address, &size);
  connect(in, (void *)&address, size);
  // The sender is not its child.
  if (!fork()) {
    int out = accept(listener, 0, 0);
    write(out, "a", 1);
    if (fork()) _exit(0);
    while (access("go", F_OK)) usleep(20000);
    write(out, "b", 1), _exit(0);
  }
  wait(0), close(listener);
  char got[2];
  struct iovec pieces[] = {{got, 1}, {got + 1, 1}};
  struct mmsghdr messages[] = {{{.msg_iov = pieces, .msg_iovlen = 1}}, {{.msg_iov = pieces + 1, .msg_iovlen = 1}}};
  int count = recvmmsg(in, messages, 2, 0, 0);
  printf("%d of 2 messages were received\n", count);
  return count != 2;
}
