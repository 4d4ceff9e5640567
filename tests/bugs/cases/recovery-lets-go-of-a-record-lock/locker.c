// Holds the first byte of a file from start to end. With an argument it works meanwhile, and locks
// another byte when it is told to. Without one it polls for the lock.
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>
static int lock(int file, int byte) {
  return fcntl(file, F_SETLKW, &(struct flock){.l_type = F_WRLCK, .l_start = byte, .l_len = 1});
}
int main(int count, char **arguments) {
  int file = open("lock", O_RDWR);
  while (count == 1 && fcntl(file, F_SETLK, &(struct flock){.l_type = F_WRLCK, .l_len = 1}));
  if (lock(file, 0)) return 2;
  if (count == 1) return sleep(5);
  fputs("first\n", stderr);
  while (access("../more", F_OK)) usleep(50000);
  if (lock(file, 5)) return 3;
  fputs("second\n", stderr);
  while (access("../go", F_OK)) usleep(50000);
}
