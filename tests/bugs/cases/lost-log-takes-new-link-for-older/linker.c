// Makes a named pipe and a symbolic link, and after the first gate a second name for each.
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>
static void await(const char *name) { while (access(name, F_OK)) usleep(20000); }
int main(void) {
  if (mkfifo("pipe", 0600) || symlink("nowhere", "link")) return 2;
  fputs("one\n", stderr), await("../go");
  if (link("pipe", "pipe2") || link("link", "link2")) return perror("link"), 1;
  fputs("two\n", stderr), await("../end");
}
