// Makes one large write to the port that it is given, and says whether it was told of any bytes.
#include <arpa/inet.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/time.h>
#include <unistd.h>

int main(int argc, char **argv) {
  static char buffer[1 << 28];
  struct sockaddr_in address = {AF_INET, htons(atoi(argv[1])), {htonl(INADDR_LOOPBACK)}};
  int out = socket(AF_INET, SOCK_STREAM, 0);
  if (connect(out, (void *)&address, sizeof address)) return 1;
  // A timer on CPU time cannot be adopted, and shows only after the stop.
  setitimer(ITIMER_VIRTUAL, &(struct itimerval){{0, 0}, {3600, 0}}, 0);
  puts(write(out, buffer, sizeof buffer) > 0 ? "count" : "error");
}
