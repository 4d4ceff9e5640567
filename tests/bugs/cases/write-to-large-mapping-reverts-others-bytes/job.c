// Reads all of a mapped file, waits, and writes one byte.
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>
enum { SIZE = 12 << 20 };
int main(void) {
  int file = open("data", O_RDWR);
  volatile char *view = mmap(0, SIZE, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  for (int at = 0; at < SIZE; at += 4096) view[at];
  creat("ready", 0600);
  while (access("go", F_OK)) usleep(10000);
  return pwrite(file, "a", 1, SIZE - 1) != 1;
}
