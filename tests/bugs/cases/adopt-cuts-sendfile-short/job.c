// Sends a file over a blocking connection with one call. Natively that call sends all of it.
#include <arpa/inet.h>
#include <fcntl.h>
#include <stdio.h>
#include <sys/sendfile.h>
#include <sys/wait.h>
#include <unistd.h>
enum { ALL = 64 << 20 };
int main(void) {
  static char buffer[1 << 16];
  struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof address;
  int listener = socket(AF_INET, SOCK_STREAM, 0), out = socket(AF_INET, SOCK_STREAM, 0);
  bind(listener, (void *)&address, size), listen(listener, 1), getsockname(listener, (void *)&address, &size);
  connect(out, (void *)&address, size);
  // The reader is not its child.
  if (!fork()) {
    if (fork()) _exit(0);
    int in = accept(listener, 0, 0);
    close(out);
    while (access("go", F_OK)) usleep(20000);
    while (read(in, buffer, sizeof buffer) > 0) {}
    _exit(0);
  }
  wait(0), close(listener), close(creat("started", 0600));
  long count = sendfile(out, open("input", O_RDONLY), 0, ALL);
  printf("%ld of %d bytes were sent\n", count, ALL);
  return count != ALL;
}
