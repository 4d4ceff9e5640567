// Once there is a file `go`, raises the device's first byte, or with a second argument zeroes its first sector.
#define _GNU_SOURCE
#include <fcntl.h>
#include <unistd.h>
static void await(const char *name) {
  while (access(name, F_OK)) usleep(10000);
}
int main(int count, char **words) {
  close(creat("begun", 0600));
  await("go");
  int device = open(words[1], O_RDWR | O_NOCTTY);
  char byte = 0;
  pread(device, &byte, 1, 0);
  byte++;
  if (count > 2 ? fallocate(device, FALLOC_FL_ZERO_RANGE, 0, 512) : write(device, &byte, 1) != 1) return 1;
  close(device);
  close(creat("written", 0600));
  await("end");
}
