#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

int main(int argc, char **argv) {
  static char old[1 << 20];
  memset(old, 'a', sizeof old);
  int file = open("data", O_RDWR | O_CREAT | O_TRUNC, 0644);
  write(file, old, sizeof old);
  volatile char *view = mmap(NULL, sizeof old, PROT_READ, MAP_PRIVATE, file, 0);
  if (argc == 1 && fork()) return wait(NULL) < 0;
  usleep(1000);
  char first = view[0];
  pwrite(file, "b", 1, 8192);
  printf("it reads %c%c\n", first, view[8192]);
}
