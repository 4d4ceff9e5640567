// For each pair of files, the writer fills in `dataN` and then `flagN`, once it is asked through the named pipe `ask`.
// The reader is part of the way through both. It reads on until the flag is new, and counts the pairs whose data is still old.
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
enum { PAIRS = 10, LEN = 64, SIZE = 2 << 20 };
static char bytes[SIZE];

static int open_nth(const char *stem, int pair) {
  char name[16];
  snprintf(name, sizeof name, "%s%d", stem, pair);
  return open(name, O_RDWR);
}

static char next_record(int file) {
  while (read(file, bytes, LEN) == 0) lseek(file, 0, SEEK_SET);
  return *bytes;
}

int main(int argc, char **argv) {
  int is_writer = argc > 1, stale = 0, ask = open("ask", O_RDWR);
  for (int pair = 0; pair < PAIRS; pair++) {
    int data = open_nth("data", pair), flag = open_nth("flag", pair);
    if (is_writer) {
      read(ask, bytes, 1);
      write(data, memset(bytes, 'n', SIZE), 64 << 10);
      write(flag, bytes, SIZE);
      continue;
    }
    for (int i = 0; i < 40; i++) next_record(data), next_record(flag);
    write(ask, bytes, 1);
    while (next_record(flag) != 'n') {}
    stale += next_record(data) != 'n';
  }
  if (!is_writer) printf("%d\n", stale);
}
