// Receives three bytes as one message, once there is a file `enter`. The peer sends all but the first once there is a file `go`.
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
    write(out, "bc", 2), _exit(0);
  }
  wait(0), close(listener);
  char got[3], ready[32];
  sprintf(ready, "ready.%d", getpid()), fclose(fopen(ready, "w"));
  while (access("enter", F_OK)) usleep(20000);
  struct mmsghdr message = {{.msg_iov = &(struct iovec){got, 3}, .msg_iovlen = 1}};
  recvmmsg(in, &message, 1, MSG_WAITALL, 0);
  printf("%d of 3 bytes were received\n", message.msg_len);
  return message.msg_len != 3;
}
