#define _GNU_SOURCE
#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>
// Starts commands until there is no room for more, and then lets them end.
int main(void) {
  int ends[2], pid, status, count = 0;
  pipe2(ends, O_CLOEXEC), dup2(ends[0], 0);
  while (count < 300 && !posix_spawn(&pid, "/bin/cat", 0, 0, (char *[]){"cat", 0}, environ)) count++;
  close(ends[1]);
  while (wait(&status) > 0) count -= !status;
  return count != 0;
}
