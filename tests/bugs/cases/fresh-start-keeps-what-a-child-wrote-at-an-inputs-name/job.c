// job BEGIN END: once BEGIN exists, it renames `table` to `table.bak`, makes a new one, and has a command fill that. It then waits for END.
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char **argv) {
  fputs("started\n", stderr);
  while (access(argv[1], F_OK)) usleep(10000);
  if (rename("table", "table.bak") || dup2(creat("table", 0644), 1) < 0 || system("sed 's/$/+1/' table.bak")) return 2;
  fputs("ready\n", stderr);
  while (access(argv[2], F_OK)) usleep(10000);
}
