// The writer fills in a record of a mapped file when asked, and says so by renaming its directory. The reader counts those that it does not find filled in.
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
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
  char path[4096];
  if (argc > 1) {
    ftruncate(file, SIZE);
    // Only a page's first store alters the times.
    char *records = memset(mmap(0, SIZE, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0), 'o', SIZE);
    mkdir("here", 0700), creat("ready", 0600);
    for (int i = 0; i < RECORDS; i++) {
      while (pread(asks, record, 1, i) < 1) usleep(100);
      memset(records + i * LEN, 'n', LEN);
      strcpy(path, i ? name("done", i - 1) : "here");
      rename(path, name("done", i));
    }
    return 0;
  }
  chdir("here");
  for (int i = 0; i < RECORDS; i++) {
    pwrite(asks, "a", 1, i);
    while (strcmp(strrchr(getcwd(path, sizeof path), '/') + 1, name("done", i))) usleep(100);
    stale += read(file, record, LEN) != LEN || *record != 'n';
  }
  printf("%d\n", stale);
}
