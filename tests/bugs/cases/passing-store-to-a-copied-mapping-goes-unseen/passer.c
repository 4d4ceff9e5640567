// passer other | read | write: from its word on `news` until it removes `set`, the other process has 1 in the first byte of `data`.
// It has the file only for the moment of each store. The job, which maps that file to read or to write, says whether it has loaded an old byte.
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

static void store(char byte) {
  int file = open("data", O_RDWR);
  volatile char *data = mmap(0, 1, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  *data, *data = byte; // On tmpfs, a store after a load alters no time.
  munmap((char *)data, 1), close(file);
}

int main(int argc, char **argv) {
  int news = open("news", O_RDWR), reads = *argv[1] == 'r';
  if (*argv[1] == 'o') {
    close(creat("set", 0600));
    while (access("ready", F_OK)) usleep(10000);
    usleep(700000);
    store(1), write(news, "", 1), usleep(3000), unlink("set"), store(0);
    pause();
  }
  int file = open("data", reads ? O_RDONLY : O_RDWR);
  long size = lseek(file, 0, SEEK_END);
  volatile char *data = mmap(0, size, PROT_READ | (reads ? 0 : PROT_WRITE), MAP_SHARED, file, 0);
  close(creat("ready", 0600));
  for (long at = 0; at < size; at += 4096) data[at];
  char byte;
  read(news, &byte, 1);
  int is_wrong = !*data && !access("set", F_OK);
  usleep(300000);
  puts(is_wrong ? "wrong" : "right");
}
