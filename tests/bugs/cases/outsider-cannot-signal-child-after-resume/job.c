// job GATE: forks a child that waits, and makes a file `resumed` once GATE exists.
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>
int main(int words, char **word) {
  int child = fork();
  while (!child) pause();
  dprintf(creat("child", 0600), "%d\n", child);
  while (access(word[1], F_OK)) usleep(20000);
  creat("resumed", 0600), pause();
}
