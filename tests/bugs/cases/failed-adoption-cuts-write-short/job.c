// One thread for each blocking call that moves 4 MiB at once. Their peers move one part for each file go1, go2 and go3.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <fcntl.h>
#include <pthread.h>
#include <pty.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/time.h>
#include <sys/uio.h>
#include <unistd.h>
enum { WRITE, WRITEV, PWRITEV2, TERMINAL, SEND, SENDMSG, SENDFILE, RECV, RECVMSG, KINDS, ALL = 4 << 20 };
static char data[ALL];
static int ends[KINDS][2];
static void await(char *name) { while (access(name, F_OK)) usleep(20000); }
static void *transfer(void *argument) {
  long kind = (long)argument, count;
  int fd = ends[kind][1];
  char *at = kind < RECV ? data : malloc(ALL);
  struct iovec pieces[] = {{at, 1000}, {at + 1000, 0}, {at + 1000, 299000}, {at + 300000, ALL - 300000}};
  struct msghdr message = {.msg_iov = pieces, .msg_iovlen = 4};
  switch (kind) {
    case WRITEV: count = writev(fd, pieces, 4); break;
    case PWRITEV2: count = pwritev2(fd, pieces, 4, -1, 0); break;
    case SEND: count = send(fd, at, ALL, 0); break;
    case SENDMSG: count = sendmsg(fd, &message, 0); break;
    case SENDFILE: count = sendfile(fd, open("data", O_RDONLY), &(off_t){0}, ALL); break;
    case RECV: count = recv(fd, at, ALL, MSG_WAITALL); break;
    case RECVMSG: count = recvmsg(fd, &message, MSG_WAITALL); break;
    default: count = write(fd, at, ALL);
  }
  if (count != ALL || memcmp(at, data, ALL)) printf("call %ld moved %ld bytes\n", kind, count), exit(1);
  return 0;
}
static void peer(int kind) {
  static char got[ALL];
  long done = 0, stops[] = {1, 500000, ALL}, fd = ends[kind][0];
  for (int other = 0; other < KINDS; other++) close(ends[other][1]);
  for (int part = 0; part < 3; part++) {
    await((char *[]){"go1", "go2", "go3"}[part]);
    for (long n; done < stops[part]; done += n)
      if ((n = kind < RECV ? read(fd, got + done, stops[part] - done) : write(fd, data + done, stops[part] - done)) <= 0) _exit(1);
  }
  if (kind >= RECV || !memcmp(got, data, ALL)) dprintf(1, "peer agrees\n");
  await("ended");
  _exit(0);
}
int main(void) {
  for (int i = 0; i < ALL; i++) data[i] = i % 251;
  int copy = creat("data", 0600);
  write(copy, data, ALL), close(copy);
  struct termios raw = {};
  cfmakeraw(&raw);
  pipe(ends[WRITE]), pipe(ends[WRITEV]), pipe(ends[PWRITEV2]);
  openpty(&ends[TERMINAL][0], &ends[TERMINAL][1], 0, &raw, 0);
  for (int kind = SEND; kind < KINDS; kind++) {
    struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof address;
    int listener = socket(AF_INET, SOCK_STREAM, 0), room = 65536;
    ends[kind][1] = socket(AF_INET, SOCK_STREAM, 0);
    setsockopt(listener, SOL_SOCKET, SO_RCVBUF, &room, 4), setsockopt(ends[kind][1], SOL_SOCKET, SO_SNDBUF, &room, 4);
    bind(listener, (void *)&address, size), listen(listener, 1), getsockname(listener, (void *)&address, &size);
    connect(ends[kind][1], (void *)&address, size), ends[kind][0] = accept(listener, 0, 0), close(listener);
  }
  // The peers are not its children.
  if (!fork()) {
    for (int kind = 0; kind < KINDS; kind++) if (!fork()) peer(kind);
    _exit(0);
  }
  wait(0);
  pthread_t threads[KINDS];
  // A timer on CPU time cannot be adopted, and shows only after the stop.
  setitimer(ITIMER_VIRTUAL, &(struct itimerval){{0, 0}, {3600, 0}}, 0);
  for (long kind = 0; kind < KINDS; kind++) close(ends[kind][0]), pthread_create(&threads[kind], 0, transfer, (void *)kind);
  close(creat("started", 0600));
  await("go2"), setitimer(ITIMER_VIRTUAL, &(struct itimerval){}, 0), close(creat("adoptable", 0600));
  for (int kind = 0; kind < KINDS; kind++) pthread_join(threads[kind], 0);
}
