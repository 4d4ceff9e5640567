// Receives four messages of three bytes with one call. Its peer sends some more for each file
// `go.N`. With an argument it has a timer, for which an adoption is refused after the stop.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <stdio.h>
#include <string.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

static void peer(int out) {
  const char *parts[] = {"a", "b", "cde", "fghi", "j", "kl"};
  for (int i = 0; i < 6; i++) {
    char sign[] = {'g', 'o', '.', '0' + i, 0};
    while (access(sign, F_OK)) usleep(20000);
    write(out, parts[i], strlen(parts[i]));
    usleep(200000);
    unlink(sign);
  }
}

int main(int words, char **word) {
  struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof address;
  int listener = socket(AF_INET, SOCK_STREAM, 0), in = socket(AF_INET, SOCK_STREAM, 0);
  bind(listener, (void *)&address, size);
  listen(listener, 1);
  getsockname(listener, (void *)&address, &size);
  connect(in, (void *)&address, size);
  // The sender is not its child.
  if (!fork()) {
    if (!fork()) peer(accept(listener, 0, 0));
    _exit(0);
  }
  wait(0);
  close(listener);
  if (words > 1) setitimer(ITIMER_VIRTUAL, &(struct itimerval){{0, 0}, {3600, 0}}, 0);
  char got[13] = "";
  struct iovec pieces[4];
  struct mmsghdr messages[4];
  for (int i = 0; i < 4; i++) {
    pieces[i] = (struct iovec){got + 3 * i, 3};
    messages[i] = (struct mmsghdr){{.msg_iov = pieces + i, .msg_iovlen = 1}};
  }
  int count = recvmmsg(in, messages, 4, MSG_WAITALL, &(struct timespec){3600});
  for (int i = 0; i < count; i++) printf("%d ", messages[i].msg_len);
  puts(got);
}
