// two-lines DESCRIPTOR: writes one line there, waits for "../go", and writes another.
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char **argv) {
  if (write(atoi(argv[1]), "first\n", 6) != 6) return 1;
  while (access("../go", F_OK)) usleep(20000);
  return write(atoi(argv[1]), "second\n", 7) != 7;
}
