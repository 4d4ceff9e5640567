#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

int main(int argc, char **argv) {
  int held = 0;
  for (int i = 0; i < 200 && !held; i++) {
    if (!fork()) {
      flock(open("lock", O_RDWR | O_CREAT, 0644), LOCK_EX);
      if (argc == 1) {
        usleep(1000);
        for (int j = 0; j < 200; j++)
          *(char *)mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) = 1;
      }
      execl("/bin/true", "true", NULL);
      _exit(1);
    }
    wait(NULL);
    int file = open("lock", O_RDWR);
    held = flock(file, LOCK_EX | LOCK_NB);
    close(file);
  }
  puts(held ? "a child that has been waited for holds its lock" : "the lock was always free");
}
