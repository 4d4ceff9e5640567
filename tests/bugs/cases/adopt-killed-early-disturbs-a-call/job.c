// Makes one large write, or with an argument waits for a signal.
#include <signal.h>
#include <unistd.h>
static char result[4 << 20];
static void wake(int signal) {}
int main(int count, char **words) {
  if (count == 1) return write(1, result, sizeof result) != sizeof result;
  signal(SIGWINCH, wake);
  pause();
}
