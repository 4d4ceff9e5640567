// Keeps writing over the file db, under a lock.
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <unistd.h>

static char page[1 << 20];

int main(int argc, char **argv) {
  char scratch[] = "scratch-XXXXXX";
  int db = open("db", O_RDWR | O_SYNC);
  if (flock(db, LOCK_EX) || write(db, "x", 1) != 1) return 1;
  for (fputs("one\n", stderr); access("../signs/one", F_OK);) usleep(20000);
  if (!strcmp(argv[1], "scratch") && (close(mkstemp(scratch)) || unlink(scratch))) return 1;
  memset(page, 'y', sizeof page);
  for (fputs("two\n", stderr); access("../signs/two", F_OK);)
    if (pwrite(db, page, sizeof page, 0) != sizeof page) return 1;
}
