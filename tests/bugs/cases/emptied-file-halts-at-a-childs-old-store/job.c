#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

int main(int argc, char **argv) {
  int file = open("scratch", O_RDWR | O_CREAT, 0600), ends[2], status;
  char first;
  if (write(file, "a,b\n", 4) != 4 || pipe(ends)) return 2;
  char *text = mmap(0, 4, PROT_READ | PROT_WRITE, MAP_PRIVATE, file, 0);
  if (!fork()) {
    usleep(10);
    if (argc == 1) text[1] = 0;
    first = text[0];
    write(ends[1], &first, 1);
    sleep(3);
    _exit(0);
  }
  if (read(ends[0], &first, 1) != 1 || sleep(1) || ftruncate(file, 0)) return 2;
  wait(&status);
  printf("the child read %c, and ended with %d\n", first, status);
}
