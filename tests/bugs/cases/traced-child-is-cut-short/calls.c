// Makes two long calls, while its own child sends it a signal that it ignores. Then it catches that signal.
#include <signal.h>
#include <stdio.h>
#include <sys/epoll.h>
#include <unistd.h>
static char bytes[1 << 20];
static volatile int caught;
static void note(int signal) { caught = 1; }
int main(void) {
  int ends[2];
  pipe(ends);
  if (!fork()) {
    close(ends[1]);
    for (int parent = getppid(); read(ends[0], bytes, 4096) > 0;) kill(parent, SIGWINCH);
    return 0;
  }
  long written = write(ends[1], bytes, sizeof bytes);
  if (!fork()) for (int parent = getppid(); !kill(parent, SIGWINCH) && getppid() == parent;) usleep(1000);
  else {
    struct epoll_event event;
    int ready = epoll_wait(epoll_create(1), &event, 1, 100);
    signal(SIGWINCH, note);
    int interrupted = epoll_wait(epoll_create(1), &event, 1, -1);
    printf("%ld %d %d %d\n", written, ready, interrupted, caught);
  }
}
