// The writer fills in a record of a mapped file now and then, and says so by a count in another file. The reader counts those that it does not find filled in.
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
enum { RECORDS = 500, LEN = 64, SIZE = 1 << 20 };
int main(int argc, char **argv) {
  int stale = 0, file = open("records", O_RDWR | O_CREAT, 0600);
  int count = open("count", O_RDWR | O_CREAT, 0600), done = -1;
  char record[LEN];
  if (argc > 1) {
    ftruncate(file, SIZE);
    // Only a page's first store alters the times.
    char *records = memset(mmap(0, SIZE, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0), 'o', SIZE);
    creat("ready", 0600);
    while (access("begun", F_OK)) usleep(100);
    for (int i = 0; i < RECORDS; i++) {
      usleep(2000);
      memset(records + i * LEN, 'n', LEN);
      pwrite(count, &i, sizeof i, 0);
    }
    return 0;
  }
  creat("begun", 0600);
  for (int i = 0; i < RECORDS; i++) {
    while (done < i) pread(count, &done, sizeof done, 0);
    stale += read(file, record, LEN) != LEN || *record != 'n';
  }
  printf("%d\n", stale);
}
