// When asked, the writer maps a record, fills it in, lets go of the file, and raises a count. The reader counts those that it does not find filled in.
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
enum { RECORDS = 300, LEN = 64, SIZE = 1 << 20 };
int main(int count, char **args) {
  int stale = 0, asked = -1, done = -1, counts = open("counts", O_RDWR);
  if (count > 1) {
    for (int turn = 0; turn < RECORDS; turn++) {
      while (asked < turn) pread(counts, &asked, sizeof asked, 0), usleep(100);
      int file = open("records", O_RDWR);
      volatile char *records = mmap(0, SIZE, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
      // On tmpfs, a store to a page that has just been read alters no time.
      if (records[turn * LEN] != 'n') records[turn * LEN] = 'n';
      munmap((void *)records, SIZE), close(file);
      pwrite(counts, &turn, sizeof turn, sizeof turn);
    }
    return 0;
  }
  int file = open("records", O_RDONLY);
  for (int turn = 0; turn < RECORDS; turn++) {
    char record[LEN];
    pwrite(counts, &turn, sizeof turn, 0);
    usleep(2000);
    while (done < turn) pread(counts, &done, sizeof done, sizeof done);
    stale += read(file, record, LEN) != LEN || *record != 'n';
  }
  printf("%d\n", stale);
}
