// Reads a large mapped file, waits, and reads it again.
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
int main(void) {
  volatile char *view = mmap(0, 1 << 20, PROT_READ | PROT_WRITE, MAP_SHARED, open("data", O_RDWR), 0);
  putchar(*view);
  creat("ready", 0600);
  while (access("go", F_OK)) usleep(10000);
  putchar(*view);
}
