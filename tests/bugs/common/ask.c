// ask ADDRESS: waits for "go", and prints what the server at that path, or port of loopback, says. ask ADDRESS TEXT: is such a server.
#include <netinet/in.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/un.h>
#include <unistd.h>
int main(int argc, char **argv) {
  struct sockaddr_un path = {AF_UNIX};
  struct sockaddr_in port = {AF_INET, htons(atoi(argv[1])), {htonl(INADDR_LOOPBACK)}};
  strcpy(path.sun_path, argv[1]);
  struct sockaddr *address = port.sin_port ? (void *)&port : (void *)&path;
  int size = port.sin_port ? sizeof port : sizeof path;
  if (argc > 2) {
    int server = socket(address->sa_family, SOCK_STREAM, 0);
    if (bind(server, address, size) || listen(server, 1)) return 1;
    for (int client; (client = accept(server, 0, 0)) >= 0; close(client)) write(client, argv[2], strlen(argv[2]));
    return 1;
  }
  fputs("waiting\n", stderr);
  while (access("go", F_OK)) usleep(20000);
  char answer[100] = "";
  int line = socket(address->sa_family, SOCK_STREAM, 0);
  return connect(line, address, size) || read(line, answer, 99) <= 0 || puts(answer) < 0;
}
