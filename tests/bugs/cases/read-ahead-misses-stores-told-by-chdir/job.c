// The writer fills in a record of a mapped file when asked, and says so by making a directory. The reader counts those that it does not find filled in.
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>
enum { RECORDS = 500, LEN = 64, SIZE = 1 << 20 };
static char *name(char *kind, int number) {
  static char text[32];
  sprintf(text, "%s%d", kind, number);
  return text;
}
int main(int argc, char **argv) {
  int stale = 0, file = open("records", O_RDWR | O_CREAT, 0600);
  int asks = open("asks", O_RDWR | O_CREAT, 0600);
  char record[LEN];
  struct statfs unused;
  if (argc > 1) {
    ftruncate(file, SIZE);
    // Only a page's first store alters the times.
    char *records = memset(mmap(0, SIZE, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0), 'o', SIZE);
    creat("ready", 0600);
    for (int i = 0; i < RECORDS; i++) {
      while (pread(asks, record, 1, i) < 1) usleep(100);
      memset(records + i * LEN, 'n', LEN);
      mkdir(name("done", i), 0700);
    }
    return 0;
  }
  for (int i = 0; i < RECORDS; i++) {
    pwrite(asks, "a", 1, i);
    while (i < RECORDS / 2 ? statfs(name("done", i), &unused) : chdir(name("done", i)) || chdir("..")) usleep(100);
    stale += read(file, record, LEN) != LEN || *record != 'n';
  }
  printf("%d\n", stale);
}
