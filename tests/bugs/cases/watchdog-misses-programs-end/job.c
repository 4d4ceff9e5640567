#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <unistd.h>
static volatile sig_atomic_t is_told;
static void tell(int signal) { is_told = 1; }
static int lives(char *way, int parent) {
  char name[40];
  sprintf(name, "/proc/%d/stat", parent);
  if (!strcmp(way, "kill")) return !kill(parent, 0);
  if (!strcmp(way, "proc")) return !access(name, F_OK);
  if (!strcmp(way, "getppid")) return getppid() == parent;
  if (!strcmp(way, "init")) return getppid() != 1;
  return !is_told;
}
// The child says that it has seen its parent alive, and then makes a file when it sees it gone.
int main(int argc, char **argv) {
  int ends[2], parent = argc > 3 ? atoi(argv[3]) : getpid();
  char word[20];
  if (argc == 3) {
    pipe(ends);
    if (fork()) return close(ends[1]), read(ends[0], word, 1) != 1 || usleep(600000) || !access("noticed", F_OK);
    dup2(ends[1], 1), sprintf(word, "%d", parent);
    if (!strcmp(argv[2], "started")) execl(argv[0], argv[0], argv[1], "", word, NULL);
  }
  signal(SIGUSR1, tell), prctl(PR_SET_PDEATHSIG, SIGUSR1);
  if (lives(argv[1], parent)) write(1, "y", 1);
  while (lives(argv[1], parent)) usleep(100000);
  creat("noticed", 0600);
}
