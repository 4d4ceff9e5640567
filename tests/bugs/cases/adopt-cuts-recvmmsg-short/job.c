// Receives two messages with one call, and a byte with another. The peer sends all but the first once there is a file `go`.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <stdio.h>
#include <string.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>
int main(int words, char **word) {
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
  // A timer on CPU time cannot be adopted, and shows only after the stop.
  if (words > 1) setitimer(ITIMER_VIRTUAL, &(struct itimerval){{0, 0}, {3600, 0}}, 0);
  char got[4] = "";
  struct iovec pieces[] = {{got, 1}, {got + 1, 1}};
  struct mmsghdr messages[] = {{{.msg_iov = pieces, .msg_iovlen = 1}}, {{.msg_iov = pieces + 1, .msg_iovlen = 1}}};
  int count = recvmmsg(in, messages, 2, 0, 0);
  recv(in, got + 2, 1, 0);
  printf("%d of 2 messages were received, and \"%s\" of \"abc\"\n", count, got);
  return count != 2 || messages[0].msg_len != 1 || messages[1].msg_len != 1 || strcmp(got, "abc");
}
