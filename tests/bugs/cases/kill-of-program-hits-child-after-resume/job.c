// job GATE: forks a child that waits. Once GATE exists, a command signals its parent. Gives 0 if that came here.
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>
static void leave(int signal) { _exit(0); }
static volatile int has_come;
static void note(int signal) { has_come = 1; }
int main(int words, char **word) {
  signal(SIGUSR1, leave);
  int child = fork();
  while (!child) pause();
  signal(SIGUSR1, note);
  dprintf(creat("child", 0600), "%d\n", child);
  while (access(word[1], F_OK)) usleep(20000);
  if (system("kill -USR1 $PPID")) return 4;
  for (; !has_come; usleep(20000))
    if (waitpid(child, 0, WNOHANG)) return 3;
  kill(child, SIGKILL), wait(0);
}
