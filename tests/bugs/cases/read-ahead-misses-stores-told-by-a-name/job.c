// The writer fills in a record of a mapped file when asked, and says so by making a file. The reader counts those that it does not find filled in.
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
enum { RECORDS = 500, LEN = 64, SIZE = 1 << 20 };
static char *name(char *kind, int number) {
  static char text[32];
  sprintf(text, "%s%d", kind, number);
  return text;
}
int main(int argc, char **argv) {
  int stale = 0, file = open("records", O_RDWR | O_CREAT, 0600);
  char record[LEN];
  if (argc > 1) {
    ftruncate(file, SIZE);
    // Only a page's first store alters the times.
    char *records = memset(mmap(0, SIZE, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0), 'o', SIZE);
    creat("ready", 0600);
    for (int i = 0; i < RECORDS; i++) {
      while (access(name("ask", i), F_OK)) usleep(100);
      memset(records + i * LEN, 'n', LEN);
      close(creat(name("done", i), 0600));
    }
    return 0;
  }
  for (int i = 0; i < RECORDS; i++) {
    close(creat(name("ask", i), 0600));
    while (access(name("done", i), F_OK)) usleep(100);
    stale += read(file, record, LEN) != LEN || *record != 'n';
  }
  printf("%d\n", stale);
}
