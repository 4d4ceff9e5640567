// Prints three lines, and after each waits for a file.
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  for (int step = 1; step <= 3; step++) {
    char name[16];
    dprintf(1, "%d\n", step);
    sprintf(name, "wrote-%d", step), close(creat(name, 0600));
    sprintf(name, "go-%d", step);
    while (access(name, F_OK)) usleep(20000);
  }
}
