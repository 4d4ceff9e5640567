// Maps a file, waits, locks it and closes it. Prints whether the mapping holds the lock.
#include <fcntl.h>
#include <stdio.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <unistd.h>
int main() {
  int file = open("table", O_RDWR | O_CREAT, 0600);
  ftruncate(file, 1 << 20);
  mmap(0, 1 << 20, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  fputs("ready\n", stderr);
  while (access("../go", F_OK)) usleep(20000);
  flock(file, LOCK_EX);
  close(file);
  puts(flock(open("table", O_RDWR), LOCK_EX | LOCK_NB) ? "held" : "free");
}
