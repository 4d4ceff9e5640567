// The writer fills in a record of a mapped file when asked, and then answers. The reader counts those that it does not find filled in.
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
enum { RECORDS = 2000, LEN = 64, SIZE = 1 << 20 };
int main(int argc, char **argv) {
  int stale = 0, file = open("records", O_RDWR | O_CREAT, 0600), ask = open("ask", O_RDWR), done = open("done", O_RDWR);
  char record[LEN], turn = 0;
  if (argc > 1) {
    ftruncate(file, SIZE);
    // Only a page's first store alters the times.
    char *records = memset(mmap(0, SIZE, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0), 'o', SIZE);
    creat("ready", 0600);
    for (int i = 0; i < RECORDS; i++) read(ask, &turn, 1), memset(records + i * LEN, 'n', LEN), write(done, &turn, 1);
    return 0;
  }
  for (int i = 0; i < RECORDS; i++) {
    write(ask, &turn, 1);
    read(done, &turn, 1);
    stale += read(file, record, LEN) != LEN || *record != 'n';
  }
  printf("%d\n", stale);
}
