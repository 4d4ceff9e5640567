// drive DEVICE: one thread sends to a serial line, and the other shows what comes back.
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { BYTES = 400000 };
static int line;
static char text[BYTES];

static void *send_all(void *unused) {
  for (long at = 0; at < BYTES;) at += write(line, text + at, BYTES - at);
  return 0;
}

int main(int argc, char **argv) {
  if ((line = open(argv[1], O_RDWR | O_NOCTTY)) < 0) return 1;
  memset(text, 'x', BYTES);
  pthread_t sender;
  pthread_create(&sender, 0, send_all, 0);
  char piece[4096];
  for (long got = 0, count; got < BYTES; got += count)
    if ((count = read(line, piece, sizeof piece)) <= 0 || write(2, piece, count) != count) return 1;
  pthread_join(sender, 0);
  puts("\ndone");
}
