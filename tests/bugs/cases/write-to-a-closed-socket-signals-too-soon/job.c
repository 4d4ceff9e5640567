// One large write to a Unix socket, whose other end a thread closes half way.
#include <pthread.h>
#include <sys/socket.h>
#include <unistd.h>
static int ends[2];
static char bytes[4 << 20];
static void *leave(void *unused) {
  recv(ends[1], &(char){0}, 1, MSG_PEEK), sleep(1), close(ends[1]);
  return 0;
}
int main(void) {
  socketpair(AF_UNIX, SOCK_STREAM, 0, ends);
  pthread_create(&(pthread_t){0}, 0, leave, 0);
  return write(ends[0], bytes, sizeof bytes) <= 0;
}
