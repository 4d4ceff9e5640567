// job ADDRESS PORT [thread|shuts]: makes one large write, and says all that it then finds, through a duplicate of the socket.
#include <arpa/inet.h>
#include <errno.h>
#include <fcntl.h>
#include <netdb.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/time.h>
#include <sys/un.h>
#include <unistd.h>

static volatile int broken_pipes;
static void note(int signal) { broken_pipes++; }
static void *idle(void *unused) { for (;;) pause(); }
static void *shut(void *out) {
  while (access("go", F_OK)) usleep(20000);
  shutdown((long)out, SHUT_WR);
  return 0;
}

int main(int argc, char **argv) {
  static char buffer[1 << 28];
  struct sockaddr_un path = {AF_UNIX, "socket"};
  struct addrinfo local = {.ai_family = AF_UNIX, .ai_addr = (void *)&path, .ai_addrlen = sizeof path}, *to = &local;
  if (strcmp(argv[1], "unix") && getaddrinfo(argv[1], argv[2], &(struct addrinfo){AI_NUMERICHOST}, &to)) return 1;
  int out = socket(to->ai_family, SOCK_STREAM, 0), copy = dup(out), next = dup(out);
  if (close(next) || connect(out, to->ai_addr, to->ai_addrlen)) return 1;
  signal(SIGPIPE, note);
  int shuts = argc > 3 && !strcmp(argv[3], "shuts");
  if (argc > 3) pthread_create(&(pthread_t){0}, 0, shuts ? shut : idle, (void *)(long)out);
  // A timer on CPU time cannot be adopted, and shows only after the stop.
  setitimer(ITIMER_VIRTUAL, &(struct itimerval){{0, 0}, {3600, 0}}, 0);

  printf("%s, ", write(out, buffer, sizeof buffer) > 0 ? "count" : "error");
  sigset_t mask;
  sigprocmask(SIG_BLOCK, 0, &mask);
  int left_open = 0;
  for (int i = next; i < next + 8; i++) left_open += fcntl(i, F_GETFD) >= 0;
  printf("%d SIGPIPE, %d blocked, %d left open\n", broken_pipes, sigismember(&mask, SIGUSR1), left_open);
  if (to == &local || shuts) return 0;

  struct pollfd first = {copy, 0};
  poll(&first, 1, 0);
  printf("events %x\n", first.revents);
  long count, reply = 0, wrong = 0;
  while ((count = read(copy, buffer, 999)) > 0)
    for (long i = 0; i < count; i++) wrong += (unsigned char)buffer[i] != reply++ % 251;
  printf("a reply of %ld with %ld wrong, then %s\n", reply, wrong, count ? strerror(errno) : "the end");
  printf("read %ld\n", read(out, buffer, 1));
  count = write(out, buffer, 1);
  printf("write %ld, %m, %d SIGPIPE\n", count, broken_pipes);
  struct pollfd events = {copy, POLLIN | POLLOUT};
  poll(&events, 1, 0);
  printf("events %x\n", events.revents);
}
