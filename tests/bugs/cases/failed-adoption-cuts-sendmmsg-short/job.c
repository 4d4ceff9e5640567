// Sends so many messages over a blocking connection with one call. Natively that call sends all of them.
// The peer reads a part once there is a file `go1`, and the rest after `go2`.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>
enum { ALL = 64 << 20, MOST = 512 };
static char data[ALL];
static void peer(int in) {
  char *got = malloc(ALL + 1);
  while (access("go1", F_OK)) usleep(20000);
  long count = recv(in, got, ALL / 3, MSG_WAITALL);
  close(creat("read", 0600));
  while (access("go2", F_OK)) usleep(20000);
  count += recv(in, got + count, ALL - count, MSG_WAITALL);
  dprintf(1, count == ALL && !memcmp(got, data, ALL) ? "peer agrees\n" : "peer differs\n");
}
int main(int words, char **word) {
  for (int i = 0; i < ALL; i++) data[i] = i % 251;
  struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof address;
  int listener = socket(AF_INET, SOCK_STREAM, 0), out = socket(AF_INET, SOCK_STREAM, 0);
  bind(listener, (void *)&address, size), listen(listener, 1), getsockname(listener, (void *)&address, &size);
  connect(out, (void *)&address, size);
  // The reader is not its child.
  if (!fork()) {
    if (!fork()) close(out), peer(accept(listener, 0, 0));
    _exit(0);
  }
  // A timer on CPU time cannot be adopted, and shows only after the stop.
  wait(0), close(listener), setitimer(ITIMER_VIRTUAL, &(struct itimerval){{0, 0}, {3600, 0}}, 0);
  int count = atoi(word[1]), each = ALL / count;
  struct mmsghdr messages[MOST];
  struct iovec pieces[MOST][2];
  for (int i = 0; i < count; i++) {
    pieces[i][0] = (struct iovec){data + i * each, 1000}, pieces[i][1] = (struct iovec){data + i * each + 1000, each - 1000};
    messages[i] = (struct mmsghdr){{.msg_iov = pieces[i], .msg_iovlen = 2}, 7};
  }
  int sent = sendmmsg(out, messages, count, 0), whole = 0;
  for (int i = 0; i < sent; i++) whole += messages[i].msg_len == each;
  printf("%d of %d messages were sent, and %d were whole\n", sent, count, whole);
  return sent != count || whole != count;
}
