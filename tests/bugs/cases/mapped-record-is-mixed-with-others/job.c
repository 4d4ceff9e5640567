// Reads a mapped file, waits, and then stores to all of it.
#include <fcntl.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
int main(void) {
  char *view = mmap(0, 8, PROT_READ | PROT_WRITE, MAP_SHARED, open("data", O_RDWR), 0);
  *(volatile char *)view;
  creat("ready", 0600);
  while (access("go", F_OK)) usleep(10000);
  memcpy(view, "20202020", 8);
}
