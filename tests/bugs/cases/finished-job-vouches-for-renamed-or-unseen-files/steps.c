// steps COMMAND: runs it, and waits until the file "go" exists.
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>
int main(int argc, char **argv) {
  if (system(argv[1])) return 1;
  symlink("steps", "waiting");
  while (access("go", F_OK)) usleep(10000);
}
