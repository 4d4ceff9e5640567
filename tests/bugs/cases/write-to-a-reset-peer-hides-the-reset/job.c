// Makes one large write, whose peer resets the connection half way, and then reads the answer.
#include <arpa/inet.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int count, char **words) {
  static char buffer[64 << 20];
  struct sockaddr_in address = {AF_INET, htons(atoi(words[1])), {htonl(INADDR_LOOPBACK)}};
  int out = socket(AF_INET, SOCK_STREAM, 0);
  connect(out, (void *)&address, sizeof address);
  write(out, buffer, sizeof buffer);
  puts(read(out, buffer, 1) == 0 ? "end" : errno == ECONNRESET ? "reset" : "other");
}
