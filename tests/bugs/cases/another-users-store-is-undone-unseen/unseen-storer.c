// unseen-storer other | read | write: from its word on `news` until it removes `set`, the other process has 1 in the first byte of `data`.
// It then says a second word, by which the job tells if `news` is a plain file.
// The job, which maps that file to read or to write, touches all of it and then says whether it has loaded an old byte.
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int argc, char **argv) {
  int reads = *argv[1] == 'r', file = open("data", reads ? O_RDONLY : O_RDWR), news = open("news", O_RDWR);
  long size = lseek(file, 0, SEEK_END);
  volatile char *data = mmap(0, size, PROT_READ | (reads ? 0 : PROT_WRITE), MAP_SHARED, file, 0);
  int is_pipe = lseek(news, 0, SEEK_CUR) < 0;
  char byte;
  if (*argv[1] == 'o') {
    *data = 0; // Later stores to a dirty page alter no time.
    close(creat("set", 0600));
    while (access("ready", F_OK)) usleep(10000);
    usleep(700000);
    *data = 1, write(news, "", 1), usleep(3000), unlink("set"), write(news, "", 1), *data = 0;
    pause();
  }
  close(creat("ready", 0600));
  for (long at = 0; at < size; at += 4096) data[at];
  while (read(news, &byte, 1) == 0) {}
  byte = *data;
  int is_wrong = !byte && !(is_pipe ? access("set", F_OK) : read(news, &byte, 1));
  usleep(300000);
  puts(is_wrong ? "wrong" : "right");
}
