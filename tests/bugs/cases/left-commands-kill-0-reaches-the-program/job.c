// It starts a command, and then leads a group of its own. The command signals the group that it is still in.
#include <signal.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>

int main(int argc, char **argv) {
  sigset_t set;
  FILE *command = popen("trap '' USR1; read -r line; test $line = quiet || kill -USR1 0", "w");
  sigemptyset(&set), sigaddset(&set, SIGUSR1), sigprocmask(SIG_BLOCK, &set, 0);
  if (!command || setpgid(0, 0)) return 2;
  fprintf(command, "%s\n", argv[1]);
  if (pclose(command)) return 2;
  puts(sigtimedwait(&set, 0, &(struct timespec){1}) == SIGUSR1 ? "reached" : "spared");
}
