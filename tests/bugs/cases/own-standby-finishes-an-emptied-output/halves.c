// Prints one line, waits for "../go", and prints another.
#include <unistd.h>
int main(void) {
  if (write(1, "first\n", 6) != 6) return 1;
  while (access("../go", F_OK)) usleep(20000);
  return write(1, "second\n", 7) != 7;
}
