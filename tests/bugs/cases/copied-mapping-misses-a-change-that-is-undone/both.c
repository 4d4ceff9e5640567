// both [other]: from its word on `news` until it removes `set`, the other process has 1 in the first byte of `data`.
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int argc, char **argv) {
  int file = open("data", O_RDWR), news = open("news", O_RDWR);
  volatile char *data = mmap(0, lseek(file, 0, SEEK_END), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  char byte;
  if (argc > 1) {
    *data = 0; // Later stores to a dirty page alter no time.
    close(creat("set", 0600));
    while (access("ready", F_OK)) usleep(10000);
    usleep(500000);
    *data = 1, write(news, "", 1), usleep(3000), unlink("set"), *data = 0;
    pause();
  }
  close(creat("ready", 0600));
  *data;
  read(news, &byte, 1);
  byte = *data;
  int is_wrong = !byte && !access("set", F_OK);
  usleep(300000);
  puts(is_wrong ? "wrong" : "right");
}
