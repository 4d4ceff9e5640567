// Leaves as soon as there is any input.
#include <poll.h>
#include <unistd.h>
int main(void) {
  while (!poll(&(struct pollfd){0, POLLIN}, 1, 0)) {}
  return close(0);
}
