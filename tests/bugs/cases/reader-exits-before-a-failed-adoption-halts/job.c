// job PORT leaves|joins: the main thread writes, and goes on after a short count. Once there is a file `look`, another reads the reply to its end.
#include <arpa/inet.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/time.h>
#include <unistd.h>

static int out, joins;
static void await(char *name) { while (access(name, F_OK)) usleep(20000); }
static void *reader(void *unused) {
  char piece[999];
  long count, reply = 0;
  await("look");
  while ((count = read(out, piece, sizeof piece)) > 0) reply += count;
  dprintf(1, "a reply of %ld, then %s\n", reply, count ? "an error" : "the end");
  if (!joins) _exit(count != 0);
  return (void *)count;
}

int main(int argc, char **argv) {
  static char buffer[1 << 28];
  struct sockaddr_in to = {AF_INET, htons(atoi(argv[1])), {htonl(INADDR_LOOPBACK)}};
  out = socket(AF_INET, SOCK_STREAM, 0), joins = !strcmp(argv[2], "joins");
  if (connect(out, (void *)&to, sizeof to)) return 2;
  pthread_t other;
  pthread_create(&other, 0, reader, 0);
  // A timer on CPU time cannot be adopted, and shows only after the stop.
  setitimer(ITIMER_VIRTUAL, &(struct itimerval){{0, 0}, {3600, 0}}, 0);
  long count = 0, done = 0;
  while (done < sizeof buffer && (count = write(out, buffer + done, sizeof buffer - done)) > 0) done += count;
  if (count < 0) dprintf(2, "write: %m\n");
  void *failure;
  pthread_join(other, &failure);
  return count < 0 || failure;
}
