// Works in a scratch directory until there is a file `go`, and then removes that.
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>
int main(int argc, char **argv) {
  if (mkdir("scratch", 0700) || chdir("scratch")) return 2;
  fputs("ready\n", stderr);
  while (access(argv[1], F_OK)) usleep(20000);
  if (chdir("..") || rmdir("scratch")) return perror("rmdir"), 1;
}
