// Some threads read "data", and another keeps opening it to write, without waiting.
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>
static void *keep_reading(void *unused) {
  for (char bytes[64];;) {
    int file = open("data", O_RDONLY);
    for (int turn = 0; turn < 40; turn++) read(file, bytes, sizeof bytes), access("news", F_OK);
    close(file);
  }
}
int main(void) {
  pthread_t reader;
  for (int count = 0; count < 3; count++) pthread_create(&reader, 0, keep_reading, 0);
  creat("begun", 0600);
  while (access("go", F_OK)) usleep(1000);
  for (int turn = 0; turn < 40; turn++, usleep(20000))
    if (close(open("data", O_WRONLY | O_NONBLOCK))) return puts("an open failed"), 1;
}
