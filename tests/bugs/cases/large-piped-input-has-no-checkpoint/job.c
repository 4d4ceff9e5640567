#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>
enum { RECORDS = 20000 };
static int record[750];

static void pause_at(char *dir, int step) {
  char name[4096];
  sprintf(name, "at%d", step), close(creat(name, 0600));
  sprintf(name, "%s/go%d", dir, step);
  while (access(name, F_OK)) usleep(20000);
}

int main(int argc, char **argv) {
  if (argc == 1) {
    FILE *in = popen("exec yes", "r");
    for (int i = 0; i < 20; i++) read(fileno(in), record, sizeof record), usleep(100000);
    return printf("ended by %d\n", pclose(in)), 0;
  }
  if (!strcmp(argv[1], "write")) {
    for (; record[0] < RECORDS; record[749] = ++record[0]) write(1, record, sizeof record);
    return 0;
  }
  char command[4096];
  sprintf(command, "exec %s write", argv[0]);
  FILE *in = popen(command, "r");
  struct stat first, last;
  fstat(fileno(in), &first);
  int whole = 0;
  while (read(fileno(in), record, sizeof record) == sizeof record && record[0] == whole && record[749] == whole) {
    if (++whole == 100) pause_at(argv[1], 1);
    if (whole == 9000) pause_at(argv[1], 2);
  }
  fstat(fileno(in), &last);
  printf("%d whole, status %d\n", whole, first.st_ino == last.st_ino ? pclose(in) : -1);
}
