#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

int main(void) {
  long size = 64 << 20;
  volatile char *all = mmap(0, size, PROT_READ | PROT_WRITE, MAP_SHARED, open("data", O_RDWR), 0);
  all[0] = 1;
  sleep(3);
  for (long i = 1; i < size; i++) all[i] = i;
}
