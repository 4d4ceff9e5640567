// notes LINES: starts a command that writes 150,000 lines to standard error, so many in each write.
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

int main(int argc, char **argv) {
  static char text[65536];
  int pid, status, lines = atoi(argv[1]);
  if (argc == 2) return posix_spawn(&pid, argv[0], 0, 0, (char *[]){argv[0], argv[1], "command", 0}, 0) || wait(&status) < 0 || status;
  for (int at = 0; at < 150000; usleep(20 * lines)) {
    int len = 0;
    for (int i = 0; i < lines; i++, at++) len += sprintf(text + len, "read %d maps at %d\n", at, at * 7);
    if (write(2, text, len) != len) return 1;
  }
}
