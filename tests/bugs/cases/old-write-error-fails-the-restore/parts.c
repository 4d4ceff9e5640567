// parts DIR: makes eight files in DIR. Once `more` exists it appends to each, and once `end` exists it exits 0 if all of that succeeded.
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
static char block[4096];
static int append_to_all(const char *dir) {
  int failed = 0;
  for (int i = 0; i < 8; i++) {
    char name[4096];
    sprintf(name, "%s/part%d", dir, i);
    int fd = open(name, O_WRONLY | O_CREAT | O_APPEND, 0644);
    failed |= write(fd, block, sizeof block) != sizeof block;
    failed |= close(fd) != 0;
  }
  return failed;
}
static void meet(const char *mine, const char *theirs) {
  close(creat(mine, 0644));
  while (access(theirs, F_OK)) usleep(20000);
}
int main(int argc, char **argv) {
  memset(block, 'x', sizeof block);
  int failed = append_to_all(argv[1]);
  meet("made", "more");
  failed |= append_to_all(argv[1]);
  meet(failed ? "refused" : "appended", "end");
  return failed;
}
