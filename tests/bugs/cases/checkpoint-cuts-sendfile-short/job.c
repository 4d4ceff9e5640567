// Sends a file over a blocking connection with one call. Natively that call sends all of it.
#include <arpa/inet.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/sendfile.h>
enum { ALL = 64 << 20 };
int main(int count, char **words) {
  struct sockaddr_in address = {AF_INET, htons(atoi(words[1])), {htonl(INADDR_LOOPBACK)}};
  int out = socket(AF_INET, SOCK_STREAM, 0);
  connect(out, (void *)&address, sizeof address);
  printf("%ld\n", sendfile(out, open("input", O_RDONLY), 0, ALL + 1));
}
