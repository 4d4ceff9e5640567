// writer own: lowers its limit on the size of files, and meets it in each way. Otherwise it writes 65 MiB, and checks nothing.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/sendfile.h>
#include <unistd.h>

enum { LIMIT = 3000001 };
static char block[5 << 20];
static volatile int signals;
static void count(int signal) { signals++; }
static void show(long result) { printf("%ld/%d\n", result < 0 ? -errno : result, signals); }
static int make(const char *name, int flags) { return open(name, O_CREAT | O_RDWR | flags, 0600); }

int main(int argc, char **argv) {
  setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0});
  int lines = make("lines", 0);
  if (strcmp(argv[1], "own")) {
    for (int i = 0; i < 13; i++) write(lines, block, sizeof block);
    write(lines, block, 1);
    return 0;
  }
  // So many small writes have the file lent to this node.
  for (int i = 0; i < 2000; i++) write(lines, block, 100);
  signal(SIGXFSZ, count);
  setrlimit(RLIMIT_FSIZE, &(struct rlimit){LIMIT, LIMIT});
  long last = 100;
  for (int i = 0; i < 40000 && last == 100; i++) last = write(lines, block, 100);
  show(last), show(write(lines, block, 100)), show(write(lines, block, 0)), show(pwrite(lines, block, 9, LIMIT - 4));
  show(write(make("long", 0), block, sizeof block)), show(write(make("appended", O_APPEND), block, sizeof block));
  int sized = make("sized", 0), copy = make("copy", 0);
  show(ftruncate(sized, LIMIT + 1)), show(truncate("sized", LIMIT + 1)), show(ftruncate(sized, LIMIT));
  lseek(copy, LIMIT - 10, SEEK_SET);
  for (int i = 0; i < 2; i++) show(copy_file_range(lines, &(off_t){0}, copy, 0, 100, 0));
  show(write(open("/dev/null", O_WRONLY), block, sizeof block));
}
